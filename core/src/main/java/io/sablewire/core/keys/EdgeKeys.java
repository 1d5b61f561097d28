package io.sablewire.core.keys;

import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The edge key format.
 *
 * <pre>
 * domain         0x01, name key of the domain
 * zone metadata  0x02, zone id (8 bytes, big-endian), 0x00
 * name           0x02, zone id, 0x01, name key relative to the apex
 * </pre>
 */
public final class EdgeKeys {
  /** Covers keys and values. A domain that was built with another version is built in full. */
  public static final int FORMAT_VERSION = 1;

  private static final byte DOMAIN_TAG = 1;
  private static final byte ZONE_TAG = 2;
  private static final byte UNDO_TAG = 3;
  private static final int METADATA_TAG = 0;
  private static final int NAME_TAG = 1;
  private static final int ZONE_PREFIX_BYTES = 10;

  public static final KeyRange ALL_DOMAIN_KEYS =
      new KeyRange(Bytes.parseHex("01"), Bytes.parseHex("02"));
  public static final KeyRange ALL_ZONE_KEYS =
      new KeyRange(Bytes.parseHex("02"), Bytes.parseHex("03"));

  /** Present while a new store may lack saved domains. No batch writes it. */
  public static final Bytes UNFILLED_PARTITIONS_KEY = Bytes.parseHex("85");

  private EdgeKeys() {}

  public static Bytes getDomainKey(DnsName domain) {
    return Bytes.wrap(new byte[] {DOMAIN_TAG}).concat(domain.key().bytes());
  }

  public static Bytes getMetadataKey(long zoneId) {
    return encodeZoneKey(zoneId, METADATA_TAG, Bytes.EMPTY);
  }

  public static Bytes getNameKey(long zoneId, NameKey name) {
    return encodeZoneKey(zoneId, NAME_TAG, name.bytes());
  }

  /** Returns the range of a zone's metadata key and all its name keys. */
  public static KeyRange getZoneRange(long zoneId) {
    return new KeyRange(getMetadataKey(zoneId), encodeZoneKey(zoneId, NAME_TAG + 1, Bytes.EMPTY));
  }

  /** Returns the keys that release 9b5ac332 kept for a zone during its rewrite. None is read. */
  public static KeyRange getUndoRange(long zoneId) {
    ByteBuffer prefix = ByteBuffer.allocate(1 + Long.BYTES).put(UNDO_TAG).putLong(zoneId);
    Bytes from = Bytes.wrap(prefix.array());
    return new KeyRange(from, from.concat(NameKey.UPPER_BOUND));
  }

  /** Converts a range of name keys to the range of their edge keys. */
  public static KeyRange getNameRange(long zoneId, KeyRange names) {
    return new KeyRange(
        encodeZoneKey(zoneId, NAME_TAG, names.from()), encodeZoneKey(zoneId, NAME_TAG, names.to()));
  }

  private static Bytes encodeZoneKey(long zoneId, int tag, Bytes suffix) {
    return Bytes.wrap(
        ByteBuffer.allocate(ZONE_PREFIX_BYTES + suffix.length())
            .put(ZONE_TAG)
            .putLong(zoneId)
            .put((byte) tag)
            .put(suffix.array())
            .array());
  }

  /** Returns whether no rebuild has {@code key}: it is one of {@link ImageKeys}, or an undo key. */
  public static boolean isPhysicalKey(Bytes key) {
    return key.compareTo(ALL_ZONE_KEYS.to()) >= 0
        && key.compareTo(ImageKeys.ALL_OVERLAY_KEYS.to()) < 0;
  }

  public static boolean isMetadataKey(Bytes key) {
    return key.length() == ZONE_PREFIX_BYTES
        && key.array()[0] == ZONE_TAG
        && key.array()[ZONE_PREFIX_BYTES - 1] == METADATA_TAG;
  }

  public static boolean isNameKey(Bytes key) {
    return key.length() >= ZONE_PREFIX_BYTES
        && key.array()[0] == ZONE_TAG
        && key.array()[ZONE_PREFIX_BYTES - 1] == NAME_TAG;
  }

  /** Returns whether {@code key} is the key of {@code name} in some zone. */
  public static boolean hasName(Bytes key, NameKey name) {
    return key.length() == ZONE_PREFIX_BYTES + name.bytes().length() && hasNameWithin(key, name);
  }

  /** Like {@link #hasName}, for {@code ancestor} and the names below it. */
  public static boolean hasNameWithin(Bytes key, NameKey ancestor) {
    byte[] prefix = ancestor.bytes().array();
    int end = ZONE_PREFIX_BYTES + prefix.length;
    return isNameKey(key)
        && key.length() >= end
        && Arrays.equals(key.array(), ZONE_PREFIX_BYTES, end, prefix, 0, prefix.length);
  }

  /** Returns the domain of a domain key. */
  public static DnsName decodeDomain(Bytes key) {
    return new DnsName(new NameKey(key.slice(1, key.length())));
  }

  /** Returns the zone id of a metadata or name key. */
  public static long decodeZoneId(Bytes key) {
    return ByteBuffer.wrap(key.array()).getLong(1);
  }

  /** Returns the relative name of a name key. */
  public static NameKey decodeName(Bytes key) {
    return new NameKey(key.slice(ZONE_PREFIX_BYTES, key.length()));
  }
}
