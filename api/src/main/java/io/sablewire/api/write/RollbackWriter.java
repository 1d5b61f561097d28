package io.sablewire.api.write;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.sablewire.api.http.BlockingExecutor;
import io.sablewire.api.write.WriteRequest.CreateZone;
import io.sablewire.api.write.WriteRequest.PatchRRsets;
import io.sablewire.changelog.EventCodec;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.Partitions;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.write.LockRequest;
import io.sablewire.zonedb.write.WorkingSet;
import io.sablewire.zonedb.write.WriteTransaction;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Executes an edit on a zone that its own transaction creates, and rolls that transaction back. The
 * zone is the parent of the first edited name. Only for a node's warm-up.
 */
public final class RollbackWriter implements ZoneWriter {
  private final ZoneDatabase database;
  private final BlockingExecutor executor = new BlockingExecutor("warm-up", 1024);

  public RollbackWriter(ZoneDatabase database) {
    this.database = database;
  }

  @Override
  public CompletableFuture<WriteResult> submit(WriteRequest request) {
    return executor.submit(() -> executeEdit((PatchRRsets) request));
  }

  private WriteResult executeEdit(PatchRRsets edit) throws SQLException {
    DnsName domain = edit.patches().getFirst().name().getParent();
    CreateZone creation =
        new CreateZone(
            domain, "warm-up", ZoneStatus.PENDING, JsonNodeFactory.instance.objectNode());
    // The fence must see only the domain's partition. No zone has a partition's number as its id.
    PatchRRsets placeholder =
        new PatchRRsets(new ZoneTarget(Partitions.getPartition(domain), null), edit.patches());
    LockRequest locks =
        ReadSet.createLockRequest(
            List.of(new PendingWrite(creation), new PendingWrite(placeholder)));
    try (WriteTransaction transaction = new WriteTransaction(database.getShard(domain))) {
      WorkingSet rows = transaction.lockDomains(locks, Duration.ZERO);
      RequestExecutor requests = new RequestExecutor(rows);
      Zone zone = requests.executeRequest(creation).zone();
      transaction.readNames(WriteOperation.create(edit).listAddresses(rows, zone));
      WriteResult result =
          requests.executeRequest(new PatchRRsets(new ZoneTarget(zone.id(), null), edit.patches()));
      transaction.writeAndRollBack();
      var _ = EventCodec.encode(result.change());
      return result;
    }
  }
}
