package io.sablewire.api.write;

import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.RRset;
import java.util.Map;
import java.util.SortedMap;
import java.util.UUID;

/**
 * An edit that is saved at most once, whichever API nodes receive copies of it. Its id is stored in
 * its row of {@code changes}, and so is recognized for {@code --change-retention}.
 */
public interface SingleUseEditor extends NameEditor {
  UUID getRequestId();

  /**
   * Returns the exception that ends a copy of a saved request. Runs instead of {@link #editNames}.
   *
   * @param rrsetsByName a mutable copy of the current RRsets of each requested name
   */
  RuntimeException createDuplicateException(Map<DnsName, SortedMap<Integer, RRset>> rrsetsByName);
}
