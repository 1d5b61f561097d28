package io.sablewire.checker.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A write that a client requests. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "operation")
public sealed interface Operation {
  record CreateZone(String account, String status) implements Operation {}

  /** Also deletes an absent RRset at {@code marker}, which identifies its {@code changes} row. */
  record EditRecords(long zoneId, String marker, List<RRset> rrsets) implements Operation {}

  record UpdateSettings(long zoneId, Map<String, Object> settings, Route route)
      implements Operation {}

  record UpdateStatus(long zoneId, String status) implements Operation {}

  /**
   * Replaces all records with TXT names {@code n0...}, omitting a tenth that varies by {@code
   * baseId}. Two imports with one {@code baseId} differ in at most about 2,000 names.
   *
   * @param importsApex whether the file's SOA and NS become settings
   * @param startVersion the version after which edits are kept; null until the import is saved
   */
  record ImportZone(
      long zoneId,
      long importId,
      long baseId,
      int nameCount,
      boolean importsApex,
      @Nullable Long startVersion)
      implements Operation {
    private static final Pattern NAME = Pattern.compile("n\\d+");
    private static final int MAX_VARIED_NAME_COUNT = 1000;

    public ImportZone withStartVersion(@Nullable Long version) {
      return new ImportZone(zoneId, importId, baseId, nameCount, importsApex, version);
    }

    public List<RRset> findRRsets(String name) {
      if (!NAME.matcher(name).matches()) {
        return List.of();
      }
      int index = Integer.parseInt(name.substring(1));
      int stride = Math.max(3, nameCount / MAX_VARIED_NAME_COUNT);
      long valueId = (index + importId) % stride == 0 ? importId : baseId;
      return index < nameCount && (index + valueId) % 10 != 0
          ? List.of(RRset.createText(name, valueId + "-" + index))
          : List.of();
    }

    /** Returns the settings that the file has. No edit writes the same values. */
    public Map<String, Object> computeSettings() {
      int number = 1000 + (int) (importId % 1_000_000);
      String server = "ns" + number + ".checker.test.";
      return !importsApex
          ? Map.of()
          : Map.of(
              "nameservers", List.of(server),
              "ns_ttl", number,
              "soa_ttl", number,
              "soa_mname", server,
              "soa_rname", server,
              "soa_refresh", number + 1,
              "soa_retry", number,
              "soa_expire", number + 2,
              "soa_minimum", number);
    }

    public List<String> listNames() {
      return IntStream.range(0, nameCount).mapToObj(index -> "n" + index).toList();
    }
  }

  /** Restores the records from just before the import or rollback with {@code undoneVersion}. */
  record RollBackZone(long zoneId, long undoneVersion) implements Operation {}

  record RebuildZone(long zoneId) implements Operation {}

  record DeleteZone(long zoneId) implements Operation {}

  /** How a settings change is submitted. With {@code SQL_ONLY} the outbox must deliver it. */
  enum Route {
    HTTP,
    SQL_AND_KAFKA,
    SQL_ONLY
  }

  /** Returns what this operation's row in the {@code changes} table reveals about it. */
  default String computeSignature() {
    return switch (this) {
      case CreateZone _ -> formatSignature("create_zone", 0, List.of());
      case EditRecords edit -> formatSignature("edit_records", edit.zoneId, List.of(edit.marker));
      case UpdateSettings update ->
          formatSignature("update_settings", update.zoneId, update.settings.keySet());
      case UpdateStatus update -> formatSignature("update_status", update.zoneId, List.of());
      case ImportZone upload -> formatSignature("import", upload.zoneId, List.of());
      case RollBackZone rollback -> formatSignature("import", rollback.zoneId, List.of());
      case RebuildZone rebuild -> formatSignature("rebuild", rebuild.zoneId, List.of());
      case DeleteZone delete -> formatSignature("delete_zone", delete.zoneId, List.of());
    };
  }

  static String formatSignature(String kind, long zoneId, Collection<String> details) {
    return kind.equals("create_zone") ? kind : kind + " " + zoneId + " " + new TreeSet<>(details);
  }
}
