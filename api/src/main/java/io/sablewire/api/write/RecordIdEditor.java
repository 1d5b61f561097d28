package io.sablewire.api.write;

import io.sablewire.zonedb.recordid.RecordIdUpdates;
import io.sablewire.zonedb.recordid.RecordIdentity;
import io.sablewire.zonedb.recordid.RecordKey;
import java.util.Map;
import java.util.Set;

/** An edit that also reads and writes record ids under the domain lock. */
public interface RecordIdEditor extends NameEditor {
  Set<String> getRecordIds();

  /** Receives the current rows of {@link #getRecordIds} before each call of {@link #editNames}. */
  void setIdentities(Map<RecordKey, RecordIdentity> identities);

  /** Returns the changes of the last {@link #editNames}, which are saved in its transaction. */
  RecordIdUpdates getIdUpdates();
}
