package io.sablewire.api.write;

import io.sablewire.core.model.DnsName;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.write.WorkingSet;
import io.sablewire.zonedb.write.WriteTransaction;
import io.sablewire.zonedb.write.ZoneRow;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The owner locks that the requests of one transaction need; see {@link
 * WriteTransaction#lockOwners}.
 */
final class OwnerLockPlan {
  private final WorkingSet rows;
  private final Set<DnsName> domains = new HashSet<>();
  private final Set<DnsName> reassignedDomains = new HashSet<>();
  private final Set<DnsName> activatedDomains = new HashSet<>();
  private final Set<DnsName> ancestorLockDomains = new HashSet<>();
  private @Nullable DnsName awaitedDomain;

  /** {@code writes} are in the order of their execution. */
  OwnerLockPlan(List<PendingWrite> writes, WorkingSet rows) {
    this.rows = rows;
    Set<DnsName> possiblyUnownedDomains = new HashSet<>();
    for (PendingWrite write : writes) {
      DnsName domain = findDomain(write.request);
      if (domain == null) {
        continue;
      }
      domains.add(domain);
      if (!keepsOwner(write.request)) {
        reassignedDomains.add(domain);
      }
      if (!write.request.isUnconfirmedActivation()) {
        possiblyUnownedDomains.add(domain);
      }
      // While the domain has an owner, the zones above it decide nothing.
      boolean hasOwner =
          !possiblyUnownedDomains.contains(domain)
              && rows.getLiveZones(domain).stream().anyMatch(row -> row.zone().status().isOwner());
      if (!hasOwner && write.request.isUnconfirmedActivation()) {
        activatedDomains.add(domain);
        if (write.locksAncestors) {
          ancestorLockDomains.add(domain);
        }
      }
      if (write.awaitsOwnerLock) {
        awaitedDomain = domain;
      }
    }
  }

  void takeLocks(WriteTransaction transaction, ZoneDatabase database) throws SQLException {
    if (awaitedDomain != null) {
      transaction.awaitOwnerLock(database, awaitedDomain);
    }
    if (!domains.isEmpty()) {
      transaction.lockOwners(database, domains, ancestorLockDomains);
    }
  }

  /** Returns whether {@code write} needs a lock that {@link #takeLocks} did not get. */
  boolean lacksLock(PendingWrite write) {
    DnsName domain = findDomain(write.request);
    return domain != null
        && domains.contains(domain)
        && (lacksExclusiveLock(domain)
            || (activatedDomains.contains(domain) && !rows.hasLockedAncestors(domain)));
  }

  private boolean lacksExclusiveLock(DnsName domain) {
    return !rows.canChangeOwner(domain)
        || (reassignedDomains.contains(domain) && rows.hasActivationIntent(domain));
  }

  /**
   * An owner's suspension or reactivation changes no takeover check, so it needs no other shard.
   */
  private boolean keepsOwner(WriteRequest request) {
    if (!(request instanceof WriteRequest.UpdateZone update)) {
      return false;
    }
    ZoneRow row = rows.findZone(update.target().zoneId());
    return row != null
        && row.zone().status().isOwner()
        && update.status() != null
        && update.status().isOwner();
  }

  /** Records in {@code write} which locks it lacks. They select the pool of its next attempt. */
  void recordMissingLocks(PendingWrite write) {
    DnsName domain = findDomain(write.request);
    if (domain != null && lacksLock(write)) {
      write.isBlocked = true;
      write.awaitsOwnerLock = lacksExclusiveLock(domain);
      write.locksAncestors |=
          activatedDomains.contains(domain) && write.request.isUnconfirmedActivation();
    }
  }

  /** Returns the domain whose owner {@code request} may change. */
  private @Nullable DnsName findDomain(WriteRequest request) {
    if (!request.mayChangeOwner()) {
      return null;
    }
    return switch (request) {
      case WriteRequest.DomainWrite write -> write.domain();
      case WriteRequest.ZoneWrite write -> {
        ZoneRow row = rows.findZone(write.target().zoneId());
        yield row == null || !write.target().matchesAccount(row) ? null : row.zone().domain();
      }
    };
  }
}
