package io.sablewire.edge.replica;

import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.Partitions;
import io.sablewire.core.store.EdgeBatch;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The records that a replica keeps above the edge keys. All are a function of the log.
 *
 * <pre>
 * 0x80                        format version (4), position (8), checksum of the last frame (4)
 * 0x81, domain                State message
 * 0x82, partition, domain     empty; present while the domain has open work
 * 0x83                        the open transfers, oldest first: id (8), fragment count (4)
 * 0x84, transfer id, index    fragment data
 * 0x85                        see UnfilledPartitions
 * 0x86                        see LogIdentity
 * </pre>
 *
 * <p>The key 0xff differs between replicas, and no scan reaches it: it holds the end position (8)
 * of the last commit that took several writes.
 *
 * <p>The column family {@code builds} maps zone id and inverted sequence to a Build message.
 */
final class ReplicaKeys {
  static final byte[] HEADER = EdgeBatch.EDGE_KEYS_END.array();
  static final byte[] TRANSFERS = {(byte) 0x83};
  static final Bytes STATE_PREFIX = Bytes.parseHex("81");

  static final Bytes OPEN_WORK_PREFIX = Bytes.parseHex("82");
  static final Bytes END = Bytes.parseHex("ff");
  static final byte[] SPLIT_COMMIT_END = END.array();

  private ReplicaKeys() {}

  static Bytes getStateKey(DnsName domain) {
    return STATE_PREFIX.concat(domain.key().bytes());
  }

  static Bytes getOpenWorkPrefix(int partition) {
    return OPEN_WORK_PREFIX.concat(Bytes.wrap(new byte[] {(byte) partition}));
  }

  static Bytes getOpenWorkKey(DnsName domain) {
    return getOpenWorkPrefix(Partitions.getPartition(domain)).concat(domain.key().bytes());
  }

  static DnsName decodeOpenWorkKey(byte[] key) {
    return new DnsName(
        new NameKey(Bytes.wrap(key).slice(OPEN_WORK_PREFIX.length() + 1, key.length)));
  }

  static byte[] getFragmentKey(long transferId, int index) {
    return ByteBuffer.allocate(13).put((byte) 0x84).putLong(transferId).putInt(index).array();
  }

  static byte[] getBuildKey(long zoneId, long sequence) {
    return ByteBuffer.allocate(16).putLong(zoneId).putLong(~sequence).array();
  }

  /** Returns the keys that start with {@code prefix}, which must not be all 0xff. */
  static KeyRange getPrefixRange(Bytes prefix) {
    int length = prefix.length();
    while (prefix.array()[length - 1] == (byte) 0xff) {
      length--;
    }
    byte[] end = Arrays.copyOf(prefix.array(), length);
    end[length - 1]++;
    return new KeyRange(prefix, Bytes.wrap(end));
  }
}
