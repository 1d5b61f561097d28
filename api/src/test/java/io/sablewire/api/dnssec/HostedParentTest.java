package io.sablewire.api.dnssec;

import static io.sablewire.api.dnssec.ParentReaderTest.callWithStub;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.net.HostAndPort;
import io.sablewire.api.write.WriteFixture;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.core.dnssec.KeyCommand;
import io.sablewire.core.dnssec.KeySet;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Zone;
import io.sablewire.core.rdata.RdataCodec;
import io.sablewire.runtime.SecretCipher;
import io.sablewire.store.proto.StoreRpc.Site;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.query.ZoneQueries;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/** An empty DS list ends a switch-off, so only the parent that validators use may supply it. */
class HostedParentTest {
  private static final String DS = "1 13 2 " + "ab".repeat(32);
  private static WriteFixture fixture;

  @BeforeAll
  static void openFixture() throws Exception {
    fixture = new WriteFixture(TestPostgres.openDatabase(1));
  }

  @AfterAll
  static void closeFixture() {
    fixture.close();
  }

  @Test
  void readsTheCutOfASignedParent() throws Exception {
    Zone parent = createSignedZone("signed.test");
    assertThat(readDs("child.empty.signed.test")).isEmpty();
    putRecord(parent, "child.empty.signed.test", Type.NS, "ns.example.");
    assertThat(readDs("child.empty.signed.test")).contains(List.of());
    putRecord(parent, "child.empty.signed.test", Type.DS, DS);
    assertThat(readDs("child.empty.signed.test")).contains(List.of(RdataCodec.parse(Type.DS, DS)));
  }

  @Test
  void ignoresACutBelowAnotherCutOrADname() throws Exception {
    Zone ancestor = createSignedZone("occluding.test");
    putRecord(ancestor, "cut.occluding.test", Type.NS, "ns.other.example.");
    putRecord(ancestor, "dname.occluding.test", Type.DNAME, "other.example.");
    for (String child : List.of("a.b.cut.occluding.test", "a.dname.occluding.test")) {
      putRecord(ancestor, child, Type.NS, "ns.example.");
      assertThat(readDs(child)).as(child).isEmpty();
    }
  }

  /** As when the parent is still served, and signed, by another provider. */
  @Test
  void ignoresAnUnsignedParent() throws Exception {
    putRecord(fixture.createZone("unsigned.test"), "child.unsigned.test", Type.NS, "ns.example.");
    assertThat(readDs("child.unsigned.test")).isEmpty();
  }

  /** As when the parent has moved to another provider, and its copy here has no DS. */
  @Test
  void prefersTheResolverToAHostedParent() throws Exception {
    putRecord(createSignedZone("moved.test"), "child.moved.test", Type.NS, "ns.example.");
    try (ServerSocket resolver = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Thread.startVirtualThread(
          new FutureTask<>(
              () -> {
                resolver.accept().close();
                return true;
              }));
      ParentReader reader =
          new ParentReader(
              new ZoneQueries(fixture.database),
              HostAndPort.fromParts(
                  resolver.getInetAddress().getHostAddress(), resolver.getLocalPort()));

      assertThatIOException().isThrownBy(() -> reader.readDs(DnsName.parse("child.moved.test")));
    }
  }

  /** The parent that resolvers use may be at another provider, and still have the DS. */
  @Test
  void letsAHostedParentOnlyContradictTheClient() throws Exception {
    Zone parent = createSignedZone("copy.test");
    putRecord(parent, "child.copy.test", Type.NS, "ns.example.");
    DnsName child = DnsName.parse("child.copy.test");
    KeySet keys = generateKeys().switchOff();
    List<Bytes> dsRdata = List.of(RdataCodec.parse(Type.DS, DS));
    ParentReader reader = new ParentReader(new ZoneQueries(fixture.database), null);

    assertThat(reader.provesDs(child, keys)).isFalse();
    assertThat(reader.resolveStatedDs(child, keys, dsRdata)).isEqualTo(dsRdata);
    assertThat(reader.resolveStatedDs(child, keys, List.of())).isEmpty();
    putRecord(parent, "child.copy.test", Type.DS, DS);
    assertThat(reader.resolveStatedDs(child, keys, List.of())).isEqualTo(dsRdata);
  }

  @Test
  void endsASwitchOffByTheResolversDenial() throws Exception {
    DnsName child = DnsName.parse("child.resolved.test");
    KeySet keys = generateKeys().switchOff();
    ParentReaderTest.ResolverCall<Boolean> call =
        address ->
            new ParentReader(new ZoneQueries(fixture.database), address).provesDs(child, keys);

    assertThat(callWithStub(Rcode.NOERROR, Section.ANSWER, child, Type.DS, DS, call)).isFalse();
    String soa = "a. b. 1 2 3 4 5";
    assertThat(
            callWithStub(Rcode.NOERROR, Section.AUTHORITY, child.getParent(), Type.SOA, soa, call))
        .isTrue();
  }

  private static Optional<List<Bytes>> readDs(String domain) throws Exception {
    return new ParentReader(new ZoneQueries(fixture.database), null).readDs(DnsName.parse(domain));
  }

  private static KeySet generateKeys() {
    SecretCipher cipher = SecretCipher.parseKeyFile("key", SecretCipher.generateKeyFile());
    Site site =
        Site.newBuilder()
            .addDnssecKeyIds(HexFormat.fromHexDigitsToLong(cipher.getPrimaryKeyId()))
            .build();
    return new KeyGenerator(cipher, new EdgeKeyCheck(() -> List.of(site))).generateKeySet();
  }

  private static Zone createSignedZone(String domain) throws Exception {
    KeyCommand command = new KeyCommand.SwitchOn(generateKeys());
    ZoneTarget target = new ZoneTarget(fixture.createZone(domain).id(), null);
    return fixture.execute(new WriteRequest.UpdateZone(target, null, command.toPatch())).zone();
  }

  private static void putRecord(Zone zone, String name, int type, String rdata) throws Exception {
    RRset rrset = new RRset(type, 60, List.of(RdataCodec.parse(type, rdata)));
    fixture.execute(
        new WriteRequest.PatchRRsets(
            new ZoneTarget(zone.id(), null),
            List.of(new WriteRequest.RRsetPatch(DnsName.parse(name), type, rrset))));
  }
}
