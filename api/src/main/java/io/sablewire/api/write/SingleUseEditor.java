package io.sablewire.api.write;

import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.RRset;
import io.sablewire.zonedb.write.SignedUpdates;
import java.util.Map;
import java.util.SortedMap;

/** An edit that is saved at most once, and never after a refusal; see {@link SignedUpdates}. */
public interface SingleUseEditor extends NameEditor {
  SignedUpdates.Signature getSignature();

  /**
   * Throws unless a copy of the saved request may be confirmed. Runs instead of {@link #editNames}.
   *
   * @param rrsetsByName a mutable copy of the current RRsets of each requested name
   */
  void checkCopy(Map<DnsName, SortedMap<Integer, RRset>> rrsetsByName);

  /**
   * Returns the exception that answers a copy with {@code outcome}, if there is no change to
   * publish.
   */
  RuntimeException createOutcomeException(SignedUpdates.Outcome outcome);
}
