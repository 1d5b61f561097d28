package io.sablewire.zonedb.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.core.keys.NameList;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

class SegmentTest {
  @Test
  void decodesAnUncompressedSegmentOfAnEarlierRelease() {
    byte[] stored = Bytes.parseHex("0002610001" + "01ac02060004c0000201").array();

    assertThat(Segment.decodeNames(stored))
        .containsExactly(createName("a", Bytes.parseHex("c0000201")));
  }

  @Test
  void fillsAQuarterOfAPageWithCompressedNames() {
    Random random = new Random(1);
    List<NameRecords> expected = new ArrayList<>();
    for (int i = 0; i < 10_000; i++) {
      expected.add(
          createName(
              "%06x%08x".formatted(i, random.nextInt()),
              Bytes.parseHex("%08x".formatted(random.nextInt()))));
    }
    NameList names = NameList.from(expected);
    SegmentEncoder encoder = new SegmentEncoder();
    List<byte[]> segments = new ArrayList<>();
    for (int i = 0; i < names.getNameCount(); i++) {
      if (!encoder.hasCapacity(names, i)) {
        segments.add(encoder.closeSegment().names().array());
      }
      encoder.addName(names, i);
    }
    segments.add(encoder.closeSegment().names().array());

    assertThat(segments).flatMap(Segment::decodeNames).isEqualTo(expected);
    assertThat(segments.subList(1, segments.size() - 1))
        .allSatisfy(stored -> assertThat(stored.length).isBetween(1_700, 1_980));
    assertThat(segments).hasSizeLessThan(10_000 / 110);
  }

  private static NameRecords createName(String label, Bytes address) {
    return new NameRecords(
        DnsName.parse(label).key(), List.of(new RRset(Type.A, 300, List.of(address))));
  }
}
