package io.sablewire.edge.dns;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.BaseEncoding;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.NameValue;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.core.rdata.RdataCodec;
import java.io.IOException;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Random;
import java.util.TreeSet;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.xbill.DNS.DClass;
import org.xbill.DNS.ExtendedFlags;
import org.xbill.DNS.Message;
import org.xbill.DNS.NSEC3PARAMRecord;
import org.xbill.DNS.Name;
import org.xbill.DNS.OPTRecord;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/** Compares searches in an opt-out NSEC3 zone with a sorted set, and counts their reads. */
class ChainSearchTest {
  private static final DnsName DOMAIN = DnsName.parse("z.");
  private static final long ZONE_ID = 1;
  private static final int SEARCH_COUNT = 2000;
  private static final String PARAMETERS = "1 0 2 abcd";

  private final ResponderFixture fixture = new ResponderFixture();
  private final MemoryDnsStore store = fixture.store;
  private final Random random = new Random(1);
  private final NavigableSet<NameKey> members = new TreeSet<>();
  private final ChainSearch.Hints hints = new ChainSearch.Hints();

  @ParameterizedTest
  @CsvSource({
    "1, 0, false, true, 15",
    "1, 50000, false, true, 15",
    "3000, 0, false, true, 4",
    "3000, 3000, false, true, 10",
    "300, 50000, false, true, 15",
    "3000, 50000, false, true, 25",
    "3000, 50000, true, true, 25",
    "3000, 3000, false, false, 15"
  })
  void findsTheCoveringMember(
      int memberCount, int otherCount, boolean isClustered, boolean canSeek, int maxMeanReadCount)
      throws Exception {
    createZone(
        memberCount,
        otherCount,
        index -> isClustered ? "shop" + index : generateHash().substring(0, 8));
    store.canSeekBackward = canSeek;
    for (int count = 0; count < SEARCH_COUNT; count++) {
      String hash = generateHash();
      NameKey target = parseName(isClustered ? "shop9" + hash.substring(5) : hash);
      assertThat(findMember(target, true))
          .isEqualTo(Objects.requireNonNullElse(members.floor(target), members.last()));
    }
    int meanReadCount = (store.getCount + store.seekCount) / SEARCH_COUNT;
    assertThat(meanReadCount).isLessThanOrEqualTo(maxMeanReadCount);
  }

  @Test
  void movesALongSearchOffTheQueryThreadOnlyOnce() throws Exception {
    createZone(300, 100_000, _ -> generateHash().substring(0, 8));
    NameKey target = parseName("0".repeat(32));
    assertThatThrownBy(() -> findMember(target, false))
        .isInstanceOf(ChainSearch.LongSearchException.class);
    assertThat(findMember(target, true)).isEqualTo(members.last());
    assertThat(findMember(target, false)).isEqualTo(members.last());
  }

  @Test
  void continuesASearchThatReachedTheStepLimit() throws Exception {
    createZone(3000, 0, _ -> "");
    store.canSeekBackward = false;
    NameKey origin = createChain(true).getOrigin();
    NameKey expected = Objects.requireNonNull(members.lower(origin));
    NameKey target = parseName(expected + "0");
    assertThatThrownBy(() -> runSlice(target, true))
        .isInstanceOf(ChainSearch.LongSearchException.class);
    assertThat(runSlice(target, true)).isEqualTo(expected);
  }

  /** The hash of the query name is about 35,000 members after that of the apex. */
  @Test
  void repliesServfailAfterTheLastSliceAndContinuesInTheNextQuery() throws Exception {
    createZone(50_000, 0, _ -> "");
    store.canSeekBackward = false;
    fixture.allowsDeferral = true;
    Message query = AnswerCase.createQuery("a.z.", Type.A);
    query.addRecord(new OPTRecord(1232, 0, 0, ExtendedFlags.DO), Section.ADDITIONAL);
    assertThat(fixture.sendQuery(query, true).getRcode()).isEqualTo(Rcode.SERVFAIL);
    Message reply = fixture.sendQuery(query, true);
    assertThat(reply.getRcode()).isEqualTo(Rcode.NXDOMAIN);
    assertThat(reply.getSection(Section.AUTHORITY))
        .filteredOn(record -> record.getType() == Type.NSEC3)
        .hasSize(3);
  }

  @Test
  void limitsTheHashingOfOneQuery() throws Exception {
    createZone(1, 0, _ -> "");
    ZoneReader zone = new ZoneReader(store, DOMAIN, ZONE_ID);
    Bytes parameters = RdataCodec.parse(Type.NSEC3PARAM, "1 0 150 " + "ab".repeat(255));
    Nsec3Chain chain = new Nsec3Chain(zone, new ChainSearch(zone, hints, true), parameters);
    assertThatThrownBy(() -> chain.proveTypes(parseName("a.".repeat(110)), _ -> {}))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("maxStepCount=2000");
  }

  @Test
  void ignoresHintsOfAnEarlierChain() throws Exception {
    for (int round = 0; round < 3; round++) {
      createZone(100, 5000, _ -> generateHash().substring(0, 8));
      for (int count = 0; count < 200; count++) {
        NameKey target = parseName(generateHash());
        assertThat(findMember(target, true))
            .isEqualTo(Objects.requireNonNullElse(members.floor(target), members.last()));
      }
    }
  }

  /** Repeats a long search as the responder does. */
  private NameKey findMember(NameKey target, boolean mayBlock) {
    for (int sliceNumber = 1; ; sliceNumber++) {
      try {
        return runSlice(target, mayBlock);
      } catch (ChainSearch.LongSearchException e) {
        if (!mayBlock || sliceNumber == ChainSearch.MAX_SLICE_COUNT) {
          throw e;
        }
      }
    }
  }

  private NameKey runSlice(NameKey target, boolean mayBlock) {
    Nsec3Chain chain = createChain(mayBlock);
    return chain.search().findMember(chain, target);
  }

  private Nsec3Chain createChain(boolean mayBlock) {
    ZoneReader zone = new ZoneReader(store, DOMAIN, ZONE_ID);
    ChainSearch search = new ChainSearch(zone, hints, mayBlock);
    return new Nsec3Chain(zone, search, RdataCodec.parse(Type.NSEC3PARAM, PARAMETERS));
  }

  private void createZone(int memberCount, int otherCount, IntFunction<String> otherLabels)
      throws IOException, NoSuchAlgorithmException {
    if (members.isEmpty()) {
      store.addZone(
          "z.",
          ZoneStatus.ACTIVE,
          1,
          "{\"presigned\":true}",
          "@ 60 NSEC3PARAM " + PARAMETERS + "\n");
    }
    store.keys.tailMap(EdgeKeys.getNameKey(ZONE_ID, NameKey.APEX), false).clear();
    members.clear();
    byte[] salt = Bytes.parseHex("abcd").array();
    byte[] apexHash =
        new NSEC3PARAMRecord(Name.root, DClass.IN, 0, 1, 0, 2, salt).hashName(DOMAIN.toName());
    members.add(parseName(BaseEncoding.base32Hex().encode(apexHash)));
    while (members.size() < memberCount) {
      members.add(parseName(generateHash()));
    }
    for (NameKey member : members) {
      NameKey next = Objects.requireNonNullElse(members.higher(member), members.first());
      putRecord(member, Type.NSEC3, "1 1 2 abcd " + next + " A");
    }
    for (int index = 0; index < otherCount; index++) {
      putRecord(parseName(otherLabels.apply(index)), Type.NS, "ns.example.");
    }
  }

  private void putRecord(NameKey name, int type, String text) {
    RRset rrset = new RRset(type, 60, List.of(RdataCodec.parse(type, text)));
    store.keys.put(
        EdgeKeys.getNameKey(ZONE_ID, name),
        NameValue.encode(new NameRecords(name, List.of(rrset))));
  }

  private String generateHash() {
    byte[] hash = new byte[20];
    random.nextBytes(hash);
    return BaseEncoding.base32Hex().encode(hash);
  }

  private static NameKey parseName(String label) {
    return DnsName.parse(label).key();
  }
}
