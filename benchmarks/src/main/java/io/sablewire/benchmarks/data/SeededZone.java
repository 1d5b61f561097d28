package io.sablewire.benchmarks.data;

import com.google.common.net.InetAddresses;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.Partitions;
import io.sablewire.runtime.KafkaTopics;

/**
 * A generated zone with one A record at each name index below {@code recordCount}.
 *
 * @param name the absolute domain name
 * @param index the index in the {@link Dataset}, or -1 for an additional zone
 * @param salt determines the zone's labels and addresses
 * @param otherRecordsPerName the records of other types that its zone file has for each A record
 */
public record SeededZone(
    String name, String account, int index, long salt, long recordCount, int otherRecordsPerName) {
  public static final int TTL_SECONDS = 300;
  public static final int LABEL_LENGTH = 12;

  /** Revisions are 0 to this value. Each gives every record a different address. */
  public static final int MAX_REVISION = 99;

  private static final String LABEL_ALPHABET = "abcdefghijklmnopqrstuvwxyz234567";
  private static final long LABEL_MASK = (1L << (5 * LABEL_LENGTH)) - 1;
  private static final int FIRST_OCTET = 10;

  public SeededZone(String name, String account, int index, long salt, long recordCount) {
    this(name, account, index, salt, recordCount, 0);
  }

  /** Returns a zone with the same total, of which two thirds are records of other types. */
  public SeededZone withMixedTypes() {
    return new SeededZone(name, account, index, salt, Math.ceilDiv(recordCount, 3), 2);
  }

  public long getTotalRecordCount() {
    return recordCount * (1 + otherRecordsPerName);
  }

  /** Returns a pseudorandom label. Every step is a bijection on 60 bits, so labels are distinct. */
  public String getLabel(long nameIndex) {
    long bits = ((nameIndex + salt) * 0x9e3779b97f4a7c15L) & LABEL_MASK;
    bits = ((bits ^ (bits >>> 29)) * 0xbf58476d1ce4e5b9L) & LABEL_MASK;
    bits ^= bits >>> 31;
    char[] label = new char[LABEL_LENGTH];
    for (int i = 0; i < LABEL_LENGTH; i++, bits >>>= 5) {
      label[i] = LABEL_ALPHABET.charAt((int) (bits & 31));
    }
    return new String(label);
  }

  public String getOwnerName(long nameIndex) {
    return getLabel(nameIndex) + "." + name;
  }

  /** Returns the seeded IPv4 address as an unsigned value, which is below 2^31. */
  public long getAddress(long nameIndex, int revision) {
    return (long) (FIRST_OCTET + revision) << 24 | (Randomness.hash(salt, nameIndex) & 0xffffff);
  }

  /** Returns whether any revision of the zone has {@code address} at {@code nameIndex}. */
  public boolean isSeededAddress(long nameIndex, long address) {
    int revision = (int) (address >>> 24) - FIRST_OCTET;
    return nameIndex < recordCount
        && revision >= 0
        && revision <= MAX_REVISION
        && address == getAddress(nameIndex, revision);
  }

  public int getChangeLogPartition() {
    return Partitions.getIndex(DnsName.parse(name), KafkaTopics.CHANGE_PARTITION_COUNT);
  }

  public static String formatAddress(long address) {
    return InetAddresses.fromInteger((int) address).getHostAddress();
  }
}
