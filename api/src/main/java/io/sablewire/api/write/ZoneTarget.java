package io.sablewire.api.write;

import io.sablewire.zonedb.write.ZoneRow;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The zone of a write, and the conditions that are checked under the domain lock.
 *
 * @param account the account that must own the zone; null for an operator
 * @param ifMatchVersion refuses the write if the zone changed after this version; null for none
 * @param isAbandoned whether the client has disconnected; a write that has not been executed is
 *     then dropped
 */
public record ZoneTarget(
    long zoneId,
    @Nullable String account,
    @Nullable Long ifMatchVersion,
    BooleanSupplier isAbandoned,
    RetryGuard guard) {
  public ZoneTarget(
      long zoneId,
      @Nullable String account,
      @Nullable Long ifMatchVersion,
      BooleanSupplier isAbandoned) {
    this(zoneId, account, ifMatchVersion, isAbandoned, RetryGuard.NONE);
  }

  public ZoneTarget(long zoneId, @Nullable String account, @Nullable Long ifMatchVersion) {
    this(zoneId, account, ifMatchVersion, () -> false);
  }

  public ZoneTarget(long zoneId, @Nullable String account) {
    this(zoneId, account, null);
  }

  boolean canAccess(ZoneRow row) {
    return !row.isDeleted() && matchesAccount(row);
  }

  boolean matchesAccount(ZoneRow row) {
    return account == null || account.equals(row.account());
  }

  public ZoneTarget withGuard(RetryGuard newGuard) {
    return new ZoneTarget(zoneId, account, ifMatchVersion, isAbandoned, newGuard);
  }

  /**
   * Throws if the zone's last change, {@code zoneVersion}, is after {@code ifMatchVersion}, or if
   * that is after {@code domainVersion}, as a version is that the database has lost.
   */
  public void checkIfMatch(long zoneVersion, long domainVersion) {
    if (ifMatchVersion != null && ifMatchVersion > domainVersion) {
      throw new WriteException(
          WriteException.Reason.PRECONDITION_FAILED,
          "Version %d does not exist: the domain of zone %d has versions 1 to %d"
              .formatted(ifMatchVersion, zoneId, domainVersion));
    }
    if (ifMatchVersion != null && zoneVersion > ifMatchVersion) {
      throw new WriteException(
          WriteException.Reason.PRECONDITION_FAILED,
          "Zone %d changed at version %d, after version %d"
              .formatted(zoneId, zoneVersion, ifMatchVersion));
    }
  }
}
