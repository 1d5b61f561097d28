package io.sablewire.edge.replica;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.store.format.Frames;
import io.sablewire.store.proto.LogFormat.Fragment;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Reassembles records that span frames. Fragments are staged in the replica, atomically with the
 * position, so the outcome depends only on the log and survives restarts and checkpoints. An
 * incomplete transfer is dropped; its builder sees that as a rejection.
 */
final class FragmentAssembler {
  /** A further transfer evicts the oldest, which is normally one that a crashed builder left. */
  static final int MAX_OPEN_TRANSFERS = 16;

  private static final int MAX_FRAGMENT_COUNT =
      Math.ceilDiv(EdgeBatch.MAX_BYTES, Frames.FRAGMENT_BYTES);

  private final ReplicaSnapshot snapshot;
  private final ReplicaWrites writes;
  // Maps each transfer id to its number of staged fragments, oldest transfer first.
  private final SequencedMap<Long, Integer> transfers = new LinkedHashMap<>();

  private FragmentAssembler(ReplicaSnapshot snapshot, ReplicaWrites writes) {
    this.snapshot = snapshot;
    this.writes = writes;
    byte[] value = snapshot.getValue(ReplicaKeys.TRANSFERS);
    ByteBuffer table = ByteBuffer.wrap(value == null ? new byte[0] : value);
    while (table.hasRemaining()) {
      transfers.put(table.getLong(), table.getInt());
    }
  }

  /** Returns the whole payload if {@code fragment} completes a transfer, or else no bytes. */
  static ByteString addFragment(Fragment fragment, ReplicaSnapshot snapshot, ReplicaWrites writes) {
    FragmentAssembler assembler = new FragmentAssembler(snapshot, writes);
    ByteString payload = assembler.stageFragment(fragment);
    ByteBuffer table =
        ByteBuffer.allocate(assembler.transfers.size() * (Long.BYTES + Integer.BYTES));
    assembler.transfers.forEach((id, count) -> table.putLong(id).putInt(count));
    writes.addPut(ReplicaKeys.TRANSFERS, table.array());
    return payload;
  }

  private ByteString stageFragment(Fragment fragment) {
    long id = fragment.getTransferId();
    int stagedCount = transfers.getOrDefault(id, 0);
    if (fragment.getIndex() != stagedCount || stagedCount == MAX_FRAGMENT_COUNT) {
      dropTransfer(id);
      return ByteString.EMPTY;
    }
    if (fragment.getIsLast()) {
      ByteString payload = ByteString.EMPTY;
      for (int index = 0; index < stagedCount; index++) {
        byte[] data = snapshot.getValue(ReplicaKeys.getFragmentKey(id, index));
        if (data == null) {
          throw new ReplicaException(
              ReplicaException.Kind.CORRUPTION,
              "Fragment index=%d of transferId=%d is missing".formatted(index, id));
        }
        payload = payload.concat(UnsafeByteOperations.unsafeWrap(data));
      }
      dropTransfer(id);
      return payload.concat(fragment.getData());
    }
    if (stagedCount == 0 && transfers.size() == MAX_OPEN_TRANSFERS) {
      dropTransfer(transfers.firstEntry().getKey());
    }
    writes.addPut(ReplicaKeys.getFragmentKey(id, stagedCount), fragment.getData().toByteArray());
    transfers.put(id, stagedCount + 1);
    return ByteString.EMPTY;
  }

  private void dropTransfer(long id) {
    for (int index = 0; index < transfers.getOrDefault(id, 0); index++) {
      writes.addDelete(ReplicaKeys.getFragmentKey(id, index));
    }
    transfers.remove(id);
  }
}
