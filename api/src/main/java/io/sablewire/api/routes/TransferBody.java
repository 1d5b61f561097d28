package io.sablewire.api.routes;

import io.sablewire.core.model.SecondarySettings;
import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.transfer.RefreshQueue;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/**
 * The member {@code transfer} of a secondary zone. {@code serial} is null until the first transfer.
 */
record TransferBody(
    @Nullable Long serial,
    @Nullable String lastSuccessAt,
    @Nullable String lastError,
    @Nullable String expiresAt,
    boolean expired) {
  static TransferBody from(Zone zone, RefreshQueue.Status status) {
    boolean isTransferred = SecondarySettings.isTransferred(zone.settings());
    return new TransferBody(
        isTransferred ? zone.serial() : null,
        formatTime(status.lastSuccessAt()),
        status.lastError(),
        formatTime(status.expiresAt()),
        isTransferred && SecondarySettings.isExpired(zone.settings()));
  }

  private static @Nullable String formatTime(@Nullable Instant time) {
    return time == null ? null : time.truncatedTo(ChronoUnit.MILLIS).toString();
  }
}
