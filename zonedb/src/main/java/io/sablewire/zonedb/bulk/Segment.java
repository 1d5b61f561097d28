package io.sablewire.zonedb.bulk;

import io.sablewire.core.keys.NameList;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.ZoneTraits;
import java.util.List;

/**
 * A row of {@code name_segments}: consecutive names of a packed generation.
 *
 * @param names for each name, the length of the prefix shared with the previous key, the length and
 *     bytes of the rest of the key, the RRset count, and for each RRset its type, TTL, and the
 *     length and bytes of {@link RRset#encodedRdata}. Numbers are unsigned LEB128. All of that may
 *     be {@linkplain SegmentCompression compressed}.
 */
public record Segment(NameKey lastKey, int rrsetCount, ZoneTraits traits, Bytes names) {
  public static List<NameRecords> decodeNames(byte[] encoded) {
    return decodeList(encoded).asRecords();
  }

  static NameList decodeList(byte[] encoded) {
    NameList names = new NameList(SegmentEncoder.MAX_NAME_COUNT, 4 * encoded.length);
    for (SegmentDecoder decoder = new SegmentDecoder(encoded); decoder.readKey(); ) {
      decoder.copyName(names);
    }
    return names;
  }
}
