package io.sablewire.edge.dns;

import static io.sablewire.edge.dns.ResponderFixture.formatSection;
import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.core.dnssec.KeySet;
import io.sablewire.core.dnssec.SignatureTimes;
import io.sablewire.core.dnssec.ZoneKey;
import io.sablewire.core.model.Bytes;
import io.sablewire.runtime.SecretCipher;
import java.io.IOException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.DClass;
import org.xbill.DNS.DNSKEYRecord;
import org.xbill.DNS.DNSSEC;
import org.xbill.DNS.ExtendedFlags;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Message;
import org.xbill.DNS.NSECRecord;
import org.xbill.DNS.Name;
import org.xbill.DNS.OPTRecord;
import org.xbill.DNS.RRSIGRecord;
import org.xbill.DNS.RRset;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Record;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/** dnsjava verifies every signature. DnssecTest has Unbound and delv validate such answers. */
class SignedAnswerTest {
  private static final String ZONE =
      """
      @ 3600 SOA ns hostmaster 1 7200 3600 1209600 300
      @ 3600 NS ns
      ns 60 A 192.0.2.53
      www 60 A 192.0.2.1
      www 60 CAA 0 issue "ca"
      a.empty 60 TXT "below an empty non-terminal"
      *.wild 60 TXT "wildcard"
      alias 60 CNAME www
      dangling 60 CNAME absent
      old 60 DNAME z.test.
      sub 60 NS sub
      sub 60 NS ns
      sub 60 A 192.0.2.2
      secure 60 NS ns.other.example.
      secure 60 DS 1 13 2 abababababababababababababababababababababababababababababababab
      """;

  private final ResponderFixture fixture = new ResponderFixture();
  private KeySet keys;

  @BeforeEach
  void generateKeys() throws Exception {
    fixture.allowsDeferral = true;
    keys = KeySet.create(generateKey(257, fixture.cipher), generateKey(256, fixture.cipher));
  }

  private static ZoneKey generateKey(int flags, SecretCipher cipher) throws Exception {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    KeyPair pair = generator.generateKeyPair();
    Bytes rdata =
        Bytes.wrap(
            new DNSKEYRecord(Name.root, DClass.IN, 0, flags, 3, 13, pair.getPublic())
                .rdataToWireCanonical());
    byte[] secret = pair.getPrivate().getEncoded();
    return new ZoneKey(
        rdata, Bytes.wrap(cipher.encryptSecret(ZoneKey.formatContext(rdata), secret)));
  }

  private void addSignedZone(String origin, String otherSettings, String text) throws IOException {
    fixture.addZone(origin, "{%s\"dnssec_keys\":%s}".formatted(otherSettings, keys.toJson()), text);
  }

  @Test
  void limitsNewSignaturesOfOneZoneUnderOverload() throws Exception {
    addSignedZone("z.test", "", ZONE);
    addSignedZone("other.test", "", ZONE);
    assertThat(isTruncated("www.z.test.")).isFalse();
    fixture.isOverloaded = true;
    // The fixture's clock stands still, so no budget is refilled.
    int nameIndex = 0;
    while (nameIndex < 1000 && !isTruncated("n" + nameIndex + ".z.test.")) {
      nameIndex++;
    }
    assertThat(nameIndex).isEqualTo(399);
    assertThat(isTruncated("www.z.test.")).isFalse();
    assertThat(isTruncated("absent.other.test.")).isFalse();
    assertThat(summarizeReply(querySigned("tcp.z.test.", Type.A))).contains("NSEC+1");
  }

  private boolean isTruncated(String name) throws IOException {
    return fixture
        .sendQuery(createQuery(name, Type.A, ExtendedFlags.DO, 1232), false)
        .getHeader()
        .getFlag(Flags.TC);
  }

  @Test
  void deniesWithOneNsecAtTheName() throws Exception {
    addSignedZone("z.test", "", ZONE);
    assertProof("AbSent.z.test.", Type.A, "AbSent.z.test. \\000.absent.z.test. [46, 47, 128]");
    assertProof("empty.z.test.", Type.A, "empty.z.test. \\000.empty.z.test. [46, 47]");
    assertProof("www.z.test.", Type.MX, "www.z.test. \\000.www.z.test. [1, 46, 47, 257]");
    assertProof("x.wild.z.test.", Type.A, "x.wild.z.test. \\000.x.wild.z.test. [16, 46, 47]");
    assertProof("z.test.", Type.A, "z.test. \\000.z.test. [2, 6, 46, 47, 48, 59, 60]");
    assertProof("dangling.z.test.", Type.A, "absent.z.test. \\000.absent.z.test. [46, 47, 128]");
    assertProof("sub.z.test.", Type.DS, "sub.z.test. sub\\000.z.test. [2, 46, 47]");
    assertProof("x.y.sub.z.test.", Type.A, "sub.z.test. sub\\000.z.test. [2, 46, 47]");
  }

  @Test
  void provesACutAtAHostedChildWithoutNsRecords() throws Exception {
    addSignedZone("z.test", "", ZONE);
    fixture.addZone("x.wild.z.test", "{}", "");
    assertProof("x.wild.z.test.", Type.DS, "x.wild.z.test. x\\000.wild.z.test. [2, 46, 47]");
  }

  @Test
  void restoresNxdomainForTheCoFlagAndRefusesNxnameQueries() throws Exception {
    addSignedZone("z.test", "", ZONE);
    int flags = ExtendedFlags.DO | Query.COMPACT_ANSWERS_FLAG;
    Message reply = fixture.sendQuery(createQuery("absent.z.test.", Type.A, flags, 1232), false);
    assertThat(reply.getRcode()).isEqualTo(Rcode.NXDOMAIN);
    assertThat(reply.getOPT().getFlags()).isEqualTo(flags);
    assertThat(summarizeReply(reply)).isEqualTo("| SOA+1 NSEC+1 |");
    assertThat(querySigned("www.z.test.", CompactDenial.NXNAME).getRcode())
        .isEqualTo(Rcode.FORMERR);
  }

  @Test
  void signsOnlyAuthoritativeRRsets() throws Exception {
    addSignedZone("z.test", "", ZONE);
    assertSummary("x.wild.z.test.", Type.TXT, "TXT+1 | |");
    assertSummary("*.wild.z.test.", Type.TXT, "TXT+1 | |");
    assertSummary("alias.z.test.", Type.A, "CNAME+1 A+1 | |");
    assertSummary("WWW.old.z.test.", Type.A, "DNAME+1 CNAME+0 A+1 | |");
    assertSummary("z.test.", Type.NS, "NS+1 | | A+1");
    assertSummary("x.sub.z.test.", Type.A, "| NS+0 NSEC+1 | A+0 A+1");
    assertSummary("x.secure.z.test.", Type.A, "| NS+0 DS+1 |");
    assertSummary("secure.z.test.", Type.DS, "DS+1 | |");
    assertSummary("alias.z.test.", Type.NSEC, "NSEC+1 | |");
    assertThat(querySigned("www.z.test.", Type.RRSIG).getSection(Section.ANSWER))
        .singleElement()
        .isInstanceOf(RRSIGRecord.class);
  }

  @Test
  void signsTheServedTtlAndFlattenedAddresses() throws Exception {
    addSignedZone("z.test", "\"min_ttl\":9000,\"flatten_cnames\":true,", ZONE);
    assertSummary("alias.z.test.", Type.A, "A+1 | |");
    assertThat(querySigned("alias.z.test.", Type.A).getSection(Section.ANSWER))
        .allMatch(record -> record.getTTL() == 9000);
    assertThat(querySigned("z.test.", Type.DNSKEY).getSection(Section.ANSWER))
        .allMatch(record -> record.getTTL() == 3600);
  }

  @Test
  void publishesForeignKeysAndSignsWithBothKsksInARollover() throws Exception {
    keys = keys.startRollover(generateKey(257, fixture.cipher));
    addSignedZone("z.test", "", "@ 60 DNSKEY 256 3 15 " + "A".repeat(43) + "=");
    assertSummary("z.test.", Type.DNSKEY, "DNSKEY+2 | |");
    assertSummary("z.test.", Type.CDS, "CDS+2 | |");
    assertSummary("z.test.", Type.SOA, "SOA+1 | |");
    assertThat(fixture.sendQuery("z.test.", Type.DNSKEY).getSection(Section.ANSWER)).hasSize(4);
  }

  @Test
  void truncatesAnRRsetWhoseSignatureDoesNotFit() throws Exception {
    addSignedZone("z.test", "", "big 60 TXT " + ("\"" + "x".repeat(220) + "\" ").repeat(2));
    Message plain = fixture.sendQuery(createQuery("big.z.test.", Type.TXT, 0, 512), false);
    assertThat(plain.getHeader().getFlag(Flags.TC)).isFalse();
    Message query = createQuery("big.z.test.", Type.TXT, ExtendedFlags.DO, 512);
    Message truncated = fixture.sendQuery(query, false);
    assertThat(truncated.getHeader().getFlag(Flags.TC)).isTrue();
    assertThat(summarizeReply(truncated)).isEqualTo("| |");
    assertThat(summarizeReply(fixture.sendQuery(query, true))).isEqualTo("TXT+1 | |");
  }

  @Test
  void reusesASignatureUntilItIsDueOrTheClockIsSetBack() throws Exception {
    addSignedZone("z.test", "", ZONE);
    Record first = readSignature();
    fixture.now = fixture.now.plus(SignatureTimes.MAX_REUSE.dividedBy(2));
    assertThat(readSignature()).isEqualTo(first);
    fixture.now = fixture.now.plus(SignatureTimes.MAX_REUSE.dividedBy(2));
    assertThat(readSignature()).isNotEqualTo(first);
    fixture.now = fixture.now.minus(Duration.ofDays(30));
    assertSummary("www.z.test.", Type.A, "A+1 | |");
  }

  private Record readSignature() throws IOException {
    return querySigned("www.z.test.", Type.A).getSection(Section.ANSWER).getLast();
  }

  @Test
  void failsOnlySignedQueriesWithoutTheEncryptionKey() throws Exception {
    SecretCipher other = SecretCipher.parseKeyFile("key", SecretCipher.generateKeyFile());
    keys = KeySet.create(generateKey(257, other), generateKey(256, other));
    addSignedZone("z.test", "", ZONE);
    assertThat(querySigned("www.z.test.", Type.A).getRcode()).isEqualTo(Rcode.SERVFAIL);
    assertThat(fixture.sendQuery("www.z.test.", Type.A).getSection(Section.ANSWER)).hasSize(1);
  }

  @Test
  void addsOnlySignaturesAndProofsToTheAnswersOfRandomZones() throws Exception {
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      String origin = "z%d.test.".formatted(seed);
      String text = RandomZone.generate(random).text();
      String settings = "\"min_ttl\":%d,\"flatten_cnames\":%b,".formatted(seed, seed % 3 == 0);
      ResponderFixture unsigned = new ResponderFixture();
      unsigned.addZone(origin, "{" + settings + "\"description\":\"\"}", text);
      addSignedZone(origin, settings, text);
      for (int count = 0; count < 30; count++) {
        String name = RandomZone.generateName(random) + "." + origin;
        int type = RandomZone.QUERY_TYPES.get(random.nextInt(RandomZone.QUERY_TYPES.size()));
        String description = "seed=%d %s %s in%n%s".formatted(seed, name, Type.string(type), text);
        Message plainQuery = createQuery(name, type, 0, 1232);
        Message expected = unsigned.sendQuery(plainQuery, true);
        Message plain = fixture.sendQuery(plainQuery, true);
        assertThat(plain.getRcode()).as(description).isEqualTo(expected.getRcode());
        Message signed = querySigned(name, type);
        String summary = summarizeReply(signed);
        for (int section = Section.ANSWER; section <= Section.ADDITIONAL; section++) {
          assertThat(formatSection(plain, section))
              .as(description)
              .containsExactlyInAnyOrderElementsOf(formatSection(expected, section));
          if (type != Type.NSEC) {
            assertThat(signed.getSection(section))
                .as(description)
                .containsAll(listDataRecords(expected, section));
          }
        }
        assertThat(
                summary.contains("NSEC+1")
                    || summary.contains("DS+1 |")
                    || !summary.contains("SOA"))
            .as(description)
            .isTrue();
      }
    }
  }

  private static List<Record> listDataRecords(Message message, int section) {
    return message.getSection(section).stream()
        .filter(record -> record.getType() != Type.OPT)
        .toList();
  }

  private void assertProof(String name, int type, String expected) throws Exception {
    Message reply = querySigned(name, type);
    assertThat(reply.getRcode()).isEqualTo(Rcode.NOERROR);
    assertThat(summarizeReply(reply)).containsPattern("\\| (SOA\\+1|NS\\+0) NSEC\\+1 \\|");
    NSECRecord nsec = (NSECRecord) reply.getSectionRRsets(Section.AUTHORITY).getLast().first();
    assertThat(
            "%s %s %s".formatted(nsec.getName(), nsec.getNext(), Arrays.toString(nsec.getTypes())))
        .isEqualTo(expected);
  }

  private void assertSummary(String name, int type, String expected) throws Exception {
    assertThat(summarizeReply(querySigned(name, type))).isEqualTo(expected);
  }

  private Message querySigned(String name, int type) throws IOException {
    return fixture.sendQuery(createQuery(name, type, ExtendedFlags.DO, 1232), true);
  }

  private static Message createQuery(String name, int type, int flags, int payloadBytes) {
    Message query = AnswerCase.createQuery(name, type);
    query.addRecord(new OPTRecord(payloadBytes, 0, 0, flags), Section.ADDITIONAL);
    return query;
  }

  /** Verifies all signatures, and returns each section's types with their signature counts. */
  private String summarizeReply(Message reply) throws Exception {
    List<String> words = new ArrayList<>();
    for (int section = Section.ANSWER; section <= Section.ADDITIONAL; section++) {
      for (RRset rrset : reply.getSectionRRsets(section)) {
        if (rrset.getType() != Type.OPT) {
          for (RRSIGRecord signature : rrset.sigs()) {
            assertThat(signature.getOrigTTL()).isEqualTo(rrset.getTTL());
            DNSSEC.verify(rrset, signature, findKey(signature), fixture.now);
          }
          words.add(Type.string(rrset.getType()) + "+" + rrset.sigs().size());
        }
      }
      words.add(section == Section.ADDITIONAL ? "" : "|");
    }
    return String.join(" ", words).strip();
  }

  private DNSKEYRecord findKey(RRSIGRecord signature) {
    boolean needsKsk =
        List.of(Type.DNSKEY, Type.CDS, Type.CDNSKEY).contains(signature.getTypeCovered());
    ZoneKey signer =
        keys.listKeys().stream()
            .filter(key -> key.getKeyTag() == signature.getFootprint() && key.isKsk() == needsKsk)
            .findAny()
            .orElseThrow();
    return (DNSKEYRecord)
        Record.newRecord(
            signature.getSigner(), Type.DNSKEY, DClass.IN, 0, signer.dnskeyRdata().array());
  }
}
