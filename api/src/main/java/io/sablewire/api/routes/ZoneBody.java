package io.sablewire.api.routes;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import io.sablewire.api.status.BuildStatus;
import io.sablewire.api.write.WriteResult;
import io.sablewire.core.model.SecondarySettings;
import io.sablewire.core.model.Setting;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.zonedb.query.ZoneRow;
import io.sablewire.zonedb.transfer.RefreshQueue;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The JSON form of a zone. {@code id} is a string because it exceeds 2^53. */
record ZoneBody(
    String id,
    String name,
    String account,
    ZoneStatus status,
    long version,
    JsonNode settings,
    BuildStatus build,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable JsonNode primaries,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable TransferBody transfer) {
  static ZoneBody from(ZoneRow row, BuildStatus build, Map<Long, RefreshQueue.Status> transfers) {
    return from(
        row.zone(),
        row.account(),
        row.domainVersion(),
        build,
        transfers.getOrDefault(row.zone().id(), RefreshQueue.Status.NONE));
  }

  /** Reports the build as pending, so that a write does not depend on the edge store. */
  static ZoneBody from(WriteResult result) {
    return from(
        result.zone(),
        result.account(),
        result.getVersion(),
        BuildStatus.PENDING,
        RefreshQueue.Status.NONE);
  }

  private static ZoneBody from(
      Zone zone, String account, long version, BuildStatus build, RefreshQueue.Status transfer) {
    boolean isSecondary = SecondarySettings.isSecondary(zone.settings());
    return new ZoneBody(
        Long.toString(zone.id()),
        zone.domain().toString(),
        account,
        zone.status(),
        version,
        zone.settings().toEffectiveJson(),
        build,
        isSecondary
            ? SecondarySettings.removeSecrets(
                zone.settings().getValue(Setting.TRANSFER_PRIMARIES, Setting.Input.NONE))
            : null,
        isSecondary ? TransferBody.from(zone, transfer) : null);
  }
}
