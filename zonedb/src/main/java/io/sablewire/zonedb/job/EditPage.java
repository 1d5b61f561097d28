package io.sablewire.zonedb.job;

import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.NameKey;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.Rows;
import java.sql.Array;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The RRsets and settings of one zone that a bounded run of its domain's changes addressed. Type
 * ANY stands for every type at its name.
 */
public final class EditPage {
  /**
   * A page ends after this many changes, or with the change that reaches this many names. The names
   * of the domain's other zones do not count, because they may belong to another account.
   */
  public static final int MAX_NAME_COUNT = 2_000;

  private static final String READ_CHANGES =
      """
      SELECT * FROM (
        SELECT *, sum(cardinality(name_keys)) OVER (ORDER BY version ROWS UNBOUNDED PRECEDING)
          - cardinality(name_keys) AS preceding_count
        FROM (
          SELECT version, history_token, previous_token, zone_id, kind, types, setting_names,
            CASE WHEN zone_id = ? THEN name_keys ELSE '{}' END AS name_keys,
            CASE WHEN zone_id = ? THEN addressed_rrsets END AS addressed_rrsets
          FROM changes
          WHERE domain = (SELECT domain FROM zones WHERE id = ?) AND version > ? AND version <= ?
          ORDER BY version LIMIT %1$d) AS page) AS counted
      WHERE preceding_count < %1$d
      """
          .formatted(MAX_NAME_COUNT);

  private final long zoneId;
  private final DomainVersion fromVersion;
  private final SetMultimap<NameKey, Integer> typesByName =
      MultimapBuilder.treeKeys().hashSetValues(1).build();
  private final Set<String> settingNames = new HashSet<>();
  private DomainVersion version;
  private long targetVersion;
  private long domainVersion;
  private boolean isInterrupted;

  public EditPage(long zoneId, DomainVersion fromVersion) {
    this.zoneId = zoneId;
    this.fromVersion = fromVersion;
    version = fromVersion;
  }

  /**
   * Returns the {@code addressed_rrsets} of {@code change} as an array literal, or null if it
   * addressed each of its types at each of its names.
   */
  public static @Nullable String formatAddressedRRsets(
      Change change, SetMultimap<NameKey, Integer> typesByName) {
    List<NameKey> names = change.names();
    if (typesByName.size() == names.size() * change.types().size()
        && change.types().containsAll(typesByName.values())) {
      return null;
    }
    StringBuilder literal = new StringBuilder("{");
    for (int index = 0; index < names.size(); index++) {
      for (int type : typesByName.get(names.get(index))) {
        literal.append(literal.length() > 1 ? "," : "").append((long) index << 16 | type);
      }
    }
    return literal.append('}').toString();
  }

  /** Adds the statements that fill this page with changes up to {@code maxVersion}. */
  public Pipeline addStatements(Pipeline pipeline, long maxVersion) {
    return pipeline
        .addQuery(
            "SELECT version FROM domains WHERE name = (SELECT domain FROM zones WHERE id = ?)",
            row -> {
              domainVersion = row.getLong(1);
              targetVersion = Math.min(maxVersion, domainVersion);
            },
            zoneId)
        .addQuery(
            READ_CHANGES,
            this::addChange,
            zoneId,
            zoneId,
            zoneId,
            fromVersion.number(),
            maxVersion);
  }

  private void addChange(ResultSet row) throws SQLException {
    isInterrupted |= row.getLong("previous_token") != version.historyToken();
    version = Rows.readVersion(row);
    if (row.getLong("zone_id") != zoneId) {
      return;
    }
    Change.Kind kind = Change.Kind.parse(row.getString("kind"));
    isInterrupted |= kind == Change.Kind.IMPORT || kind == Change.Kind.UNKNOWN;
    settingNames.addAll(List.of((String[]) row.getArray("setting_names").getArray()));
    byte[][] names = (byte[][]) row.getArray("name_keys").getArray();
    Array addressed = row.getArray("addressed_rrsets");
    if (addressed == null) {
      List<Integer> types = List.of((Integer[]) row.getArray("types").getArray());
      for (byte[] name : names) {
        typesByName.putAll(new NameKey(Bytes.wrap(name)), types);
      }
    } else {
      for (long rrset : (Long[]) addressed.getArray()) {
        typesByName.put(new NameKey(Bytes.wrap(names[(int) (rrset >> 16)])), (int) rrset & 0xffff);
      }
    }
  }

  /** Returns the version of the last change, or the one after which the page starts. */
  public DomainVersion getVersion() {
    return version;
  }

  /** Returns the version that the domain had when the page was read, at most the requested one. */
  public long getTargetVersion() {
    return targetVersion;
  }

  /** Returns by how many versions the domain was ahead of this page's end when it was read. */
  public long getBacklog() {
    return Math.max(0, domainVersion - version.number());
  }

  /**
   * Returns whether the edits are unknown: a change is missing or belongs to another history, or
   * the zone's records were replaced.
   */
  public boolean isInterrupted() {
    return isInterrupted || (version.equals(fromVersion) && targetVersion != version.number());
  }

  /** Returns the addressed types by name, in key order. */
  public SetMultimap<NameKey, Integer> getTypesByName() {
    return typesByName;
  }

  public Set<String> getSettingNames() {
    return settingNames;
  }
}
