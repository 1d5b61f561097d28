package io.sablewire.api.write;

import io.sablewire.core.model.Change;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.Zone;
import java.util.List;

/**
 * A write that is committed and acknowledged by the change log, or the outcome of a dry run.
 *
 * @param change the write's last change, which has the domain's version after the write
 * @param zone the zone after the write, or before it if the write deleted it
 * @param records the RRsets at {@code change.names()} after the write
 */
public record WriteResult(Change change, Zone zone, String account, List<NameRecords> records) {
  public long getVersion() {
    return change.version().number();
  }
}
