package io.sablewire.core.build;

import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import java.util.function.Supplier;

/**
 * Chooses the server for a bulk read of one domain. A standby may lag, and one that missed a
 * failover may hold commits that the new primary lacks.
 */
public record StandbySelector(
    Supplier<? extends ZoneSnapshot> standby, Supplier<? extends ZoneSnapshot> primary) {
  /**
   * Opens the standby if its version of {@code domain} is at least {@code minVersion} and in the
   * primary's history, else the primary. The caller closes the result.
   */
  public ZoneSnapshot openSnapshot(DnsName domain, long minVersion) {
    ZoneSnapshot snapshot = standby.get();
    boolean isUsable = false;
    try {
      isUsable =
          snapshot.isPrimary()
              || isCommitted(domain, snapshot.readDomain(domain).version(), minVersion);
    } finally {
      if (!isUsable) {
        snapshot.close();
      }
    }
    return isUsable ? snapshot : primary.get();
  }

  private boolean isCommitted(DnsName domain, DomainVersion version, long minVersion) {
    if (version.number() < minVersion) {
      return false;
    }
    try (ZoneSnapshot snapshot = primary.get()) {
      return ChangeHistory.containsVersion(snapshot, domain, version);
    }
  }
}
