package io.sablewire.core.audit;

import io.sablewire.core.model.DnsName;
import java.util.List;

/** Receives the findings of a comparison with one store. */
public interface AuditListener {
  /** Reports differences within one zone, or of one domain key, that no open build explains. */
  void onDifferences(List<Difference> differences);

  /** Reports that the store was at another version of {@code domain}, or had open work for it. */
  void onChanging(DnsName domain);
}
