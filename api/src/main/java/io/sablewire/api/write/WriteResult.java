package io.sablewire.api.write;

import static java.util.Objects.requireNonNull;

import io.sablewire.core.model.Change;
import io.sablewire.core.model.Charge;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.write.ZoneRow;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A write that is committed and acknowledged by the change log, or the outcome of a dry run.
 *
 * @param row the zone after the write; null only for {@code AcceptHistory} of a domain without one,
 *     and for a {@code PatchRRsets} that another node executed
 * @param records the RRsets at {@code change.names()} after the write; empty for a repeated or
 *     forwarded request
 * @param precedingChanges the request's changes before {@code change}, in the same transaction
 */
public record WriteResult(
    Change change,
    @Nullable ZoneRow row,
    List<NameRecords> records,
    List<Change> precedingChanges,
    Charge charge) {
  public WriteResult(
      Change change,
      @Nullable ZoneRow row,
      List<NameRecords> records,
      List<Change> precedingChanges) {
    this(
        change,
        row,
        records,
        precedingChanges,
        row == null ? Charge.NONE : Charge.of(row.account(), change.names().size(), records));
  }

  public WriteResult(Change change, @Nullable ZoneRow row, List<NameRecords> records) {
    this(change, row, records, List.of());
  }

  /** Returns the domain's version after the write. */
  public long getVersion() {
    return change.version().number();
  }

  /** Returns {@code change} as the change log carries it, with the account and the size. */
  public Change createEvent() {
    return change.withCharge(charge);
  }

  public Zone zone() {
    return requireNonNull(row).zone();
  }

  public String account() {
    return requireNonNull(row).account();
  }
}
