package io.sablewire.core.dnssec;

import com.google.common.hash.Hashing;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.xbill.DNS.Type;

/** The RRsets that a {@link KeySet} adds to the apex key. */
public final class ApexKeys {
  /** The TTL of the DNSKEY, CDS and CDNSKEY RRsets. The waits of a rollover depend on it. */
  public static final int TTL = 3600;

  /** The type of the RRset of signing keys. No client can store or query this meta type. */
  public static final int SIGNING_KEYS_TYPE = Type.TKEY;

  /** The records that ask the parent to remove the DS RRset (RFC 8078 section 4). */
  private static final Bytes CDS_DELETION = Bytes.parseHex("0000000000");

  private static final Bytes CDNSKEY_DELETION = Bytes.parseHex("0000030000");

  /** With at most three keys of 68 bytes, the merged RRset stays below its limit. */
  private static final int MAX_FOREIGN_WIRE_BYTES = RRset.MAX_WIRE_BYTES - 1000;

  private ApexKeys() {}

  /** Returns whether the KSKs sign the apex RRset of {@code type}. */
  public static boolean isKeyType(int type) {
    return type == Type.DNSKEY || type == Type.CDS || type == Type.CDNSKEY;
  }

  /** Merges the records of {@code keys} with the stored ones of other signers (RFC 8901). */
  public static NameRecords addKeys(DnsName domain, NameRecords apex, KeySet keys) {
    List<RRset> rrsets = new ArrayList<>(apex.rrsets());
    rrsets.removeIf(rrset -> isKeyType(rrset.type()));
    List<Bytes> foreignKeys = ForeignKeys.selectPublished(keys, apex.listRdata(Type.DNSKEY));
    rrsets.add(mergeRecords(Type.DNSKEY, listRdata(keys.listKeys()), foreignKeys));
    List<ZoneKey> parentKeys = keys.listParentKeys();
    if (parentKeys.isEmpty()) {
      rrsets.add(new RRset(Type.CDS, TTL, List.of(CDS_DELETION)));
      rrsets.add(new RRset(Type.CDNSKEY, TTL, List.of(CDNSKEY_DELETION)));
    } else {
      List<Bytes> digests = parentKeys.stream().map(key -> key.computeDs(domain)).toList();
      rrsets.add(mergeRecords(Type.CDS, digests, apex.listRdata(Type.CDS)));
      rrsets.add(mergeRecords(Type.CDNSKEY, listRdata(parentKeys), apex.listRdata(Type.CDNSKEY)));
    }
    rrsets.add(encodeSigningKeys(keys));
    return new NameRecords(apex.name(), rrsets);
  }

  private static List<Bytes> listRdata(List<ZoneKey> keys) {
    return keys.stream().map(ZoneKey::dnskeyRdata).toList();
  }

  private static RRset mergeRecords(int type, List<Bytes> ownRdata, List<Bytes> foreignRdata) {
    List<Bytes> merged = new ArrayList<>(ownRdata);
    int wireBytes = 0;
    for (Bytes rdata : foreignRdata) {
      wireBytes += RRset.RECORD_HEADER_BYTES + rdata.length();
      if (wireBytes <= MAX_FOREIGN_WIRE_BYTES
          && !rdata.equals(CDS_DELETION)
          && !rdata.equals(CDNSKEY_DELETION)) {
        merged.add(rdata);
      }
    }
    return new RRset(type, TTL, merged);
  }

  private static RRset encodeSigningKeys(KeySet keys) {
    return new RRset(
        SIGNING_KEYS_TYPE, 0, keys.listSigningKeys().stream().map(ZoneKey::encode).toList());
  }

  public static List<ZoneKey> decodeSigningKeys(RRset rrset) {
    return rrset.rdata().stream().map(ZoneKey::decode).toList();
  }

  /** Returns an odd number that changes with the signing keys. */
  public static long computeFingerprint(KeySet keys) {
    byte[] records = encodeSigningKeys(keys).encodedRdata().array();
    return ByteBuffer.wrap(Hashing.sha256().hashBytes(records).asBytes()).getLong() | 1;
  }
}
