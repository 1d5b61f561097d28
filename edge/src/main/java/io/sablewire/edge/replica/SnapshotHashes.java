package io.sablewire.edge.replica;

import com.google.common.collect.Streams;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.sablewire.core.audit.PartitionHashes;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.store.format.StoreCodec;
import io.sablewire.store.proto.LogFormat.Digest;
import io.sablewire.store.proto.LogFormat.DigestRequest;
import io.sablewire.store.proto.LogFormat.State;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Hashes a replica, for comparisons with other nodes and with a rebuild. */
public final class SnapshotHashes {
  private SnapshotHashes() {}

  /** Hashes the physical keys and the replica's own records, from the request's start key. */
  public static Digest computeDigest(ReplicaSnapshot snapshot, DigestRequest request) {
    Hasher hasher = Hashing.murmur3_128().newHasher();
    long[] remainingBytes = {Integer.toUnsignedLong(request.getMaxBytes())};
    Bytes next =
        snapshot.storedKeys.scanRange(
            null,
            new KeyRange(StoreCodec.decodeBytes(request.getStartKey()), ReplicaKeys.END),
            (key, value) -> {
              if (Arrays.equals(key, ReplicaKeys.HEADER)) {
                // The format version depends on the node's release and on how it grouped commits.
                ByteBuffer.wrap(value).putInt(Replica.PLAIN_FORMAT_VERSION);
              }
              hasher.putInt(key.length).putInt(value.length).putBytes(key).putBytes(value);
              remainingBytes[0] -= key.length + value.length;
              return remainingBytes[0] > 0;
            });
    return Digest.newBuilder()
        .setPosition(snapshot.getCursor().position())
        .setHash(hasher.hash().asLong())
        .setNextKey(StoreCodec.encodeBytes(next.equals(ReplicaKeys.END) ? Bytes.EMPTY : next))
        .build();
  }

  /** Returns adjacent ranges that cover all edge keys and states, split at the files. */
  public static List<KeyRange> splitKeySpace(ReplicaSnapshot snapshot) {
    KeyRange all =
        new KeyRange(Bytes.EMPTY, ReplicaKeys.getPrefixRange(ReplicaKeys.STATE_PREFIX).to());
    List<Bytes> bounds =
        Streams.concat(
                Stream.of(all.from(), all.to()),
                snapshot.images.listEndKeys().stream(),
                snapshot.replica.database.getLiveFilesMetaData().stream()
                    .map(file -> Bytes.wrap(file.smallestKey()))
                    .filter(all::contains))
            .distinct()
            .sorted()
            .toList();
    return Streams.zip(bounds.stream(), bounds.stream().skip(1), KeyRange::new).toList();
  }

  /**
   * Adds about {@code maxBytes} of the edge keys and states in {@code range} to {@code hashes}, and
   * returns where the unread part begins.
   */
  public static Bytes hashRange(
      ReplicaSnapshot snapshot, KeyRange range, long maxBytes, PartitionHashes hashes) {
    long[] remainingBytes = {maxBytes};
    return snapshot.scanLogicalKeys(
        range,
        0,
        (key, value) -> {
          if (Bytes.wrap(key).compareTo(EdgeBatch.EDGE_KEYS_END) < 0) {
            if (!ZoneImages.PHYSICAL_KEYS.contains(Bytes.wrap(key))) {
              hashes.addEntry(key, value);
            }
          } else if (Bytes.wrap(key).startsWith(ReplicaKeys.STATE_PREFIX)) {
            DomainState state =
                StoreCodec.decodeState(snapshot.storedKeys.parseValue(State.parser(), value));
            hashes.addState(state.domain(), state.version(), !state.isSettled());
          }
          remainingBytes[0] -= key.length + value.length;
          return remainingBytes[0] > 0;
        });
  }
}
