package io.sablewire.zonedb.history;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableSet;
import io.sablewire.core.model.SecondarySettings;
import io.sablewire.core.model.Setting;
import io.sablewire.core.model.ZoneSettings;
import io.sablewire.core.model.ZoneStatus;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What the history holds about one write.
 *
 * @param previousSerial the SOA serial of the zone before the write; 0 if it is unknown
 * @param serial that serial after the write; 0 if it is unknown
 * @param rrsets the RRsets that differ, in canonical order; null if they are not listed. The
 *     deletion of a zone lists none.
 * @param counts the size of a change that is not listed, if it is known
 * @param settings the stored settings that differ, by name
 * @param status null if the zone's status is unchanged
 * @param restoredVersion the version whose records a revert or a rollback has restored, or 0
 * @param displacedZone the previous owner of the domain, which this write has made moved
 */
public record ChangeDetails(
    HistoryKind kind,
    Actor actor,
    long previousSerial,
    long serial,
    @Nullable List<RRsetChange> rrsets,
    @Nullable ChangeCounts counts,
    Map<String, SettingChange> settings,
    @Nullable StatusChange status,
    long restoredVersion,
    @Nullable DisplacedZone displacedZone) {
  /** The stored values of a setting. A JSON null stands for its built-in default. */
  public record SettingChange(JsonNode before, JsonNode after) {}

  /** {@code before} is null for a new zone. */
  public record StatusChange(@Nullable ZoneStatus before, ZoneStatus after) {}

  /** A zone that has become moved, and the status that it had. */
  public record DisplacedZone(long zoneId, ZoneStatus status) {}

  /** Creates the details of a write that has stored none. */
  public ChangeDetails(HistoryKind kind, Actor actor, @Nullable List<RRsetChange> rrsets) {
    this(kind, actor, 0, 0, rrsets, null, Map.of(), null, 0, null);
  }

  ChangeDetails withRestoredVersion(long version) {
    return new ChangeDetails(
        kind,
        actor,
        previousSerial,
        serial,
        rrsets,
        counts,
        settings,
        status,
        version,
        displacedZone);
  }

  public static Map<String, SettingChange> compareSettings(
      ZoneSettings before, ZoneSettings after) {
    if (before.equals(after)) {
      return Map.of();
    }
    ObjectNode oldValues = before.toStoredJson();
    ObjectNode newValues = after.toStoredJson();
    Map<String, SettingChange> changes = new TreeMap<>();
    for (String name :
        ImmutableSet.<String>builder()
            .addAll(oldValues.fieldNames())
            .addAll(newValues.fieldNames())
            .build()) {
      JsonNode oldValue = Objects.requireNonNullElse(oldValues.get(name), NullNode.instance);
      JsonNode newValue = Objects.requireNonNullElse(newValues.get(name), NullNode.instance);
      // As text, because a parsed number and a validated one may differ in their Java type.
      if (!oldValue.toString().equals(newValue.toString())) {
        changes.put(
            name,
            name.equals(Setting.TRANSFER_PRIMARIES.toString())
                ? new SettingChange(
                    SecondarySettings.removeSecrets(oldValue),
                    SecondarySettings.removeSecrets(newValue))
                : new SettingChange(oldValue, newValue));
      }
    }
    return changes;
  }

  /** Returns the settings before this write, given those after it. */
  public ZoneSettings undoSettings(ZoneSettings after) {
    ObjectNode patch = after.toStoredJson().objectNode();
    settings.forEach((name, change) -> patch.set(name, change.before()));
    return after.applyPatch(patch);
  }
}
