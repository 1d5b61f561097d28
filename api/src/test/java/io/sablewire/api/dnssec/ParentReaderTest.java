package io.sablewire.api.dnssec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.net.HostAndPort;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Message;
import org.xbill.DNS.Name;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Record;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

class ParentReaderTest {
  private static final DnsName DOMAIN = DnsName.parse("shop.test");
  private static final String SOA = "a. b. 1 2 3 4 5";

  @Test
  void readsDsRecordsAndTheirDenial() throws IOException {
    String digest = "ab".repeat(32);
    assertThat(queryStub(Rcode.NOERROR, Section.ANSWER, Type.DS, "1 13 2 " + digest))
        .containsExactly(Bytes.parseHex("00010d02" + digest));
    assertThat(queryStub(Rcode.NOERROR, Section.AUTHORITY, Type.SOA, SOA)).isEmpty();
    assertThat(queryStub(Rcode.NXDOMAIN, Section.AUTHORITY, Type.SOA, SOA)).isEmpty();
  }

  @Test
  void takesNoFailureOrReferralForAnAbsentDs() {
    assertThatIOException()
        .isThrownBy(() -> queryStub(Rcode.SERVFAIL, Section.AUTHORITY, Type.SOA, SOA));
    assertThatIOException()
        .isThrownBy(() -> queryStub(Rcode.NOERROR, Section.AUTHORITY, Type.NS, "a."));
  }

  /** An edge node, or a resolver with a stub zone for the domain, replies with the child's SOA. */
  @Test
  void takesNoDenialFromTheZoneItself() {
    assertThatIOException()
        .isThrownBy(() -> queryStub(Rcode.NOERROR, Section.AUTHORITY, DOMAIN, Type.SOA, SOA));
  }

  private static List<Bytes> queryStub(int rcode, int section, int type, String rdata)
      throws IOException {
    return queryStub(rcode, section, type == Type.SOA ? DOMAIN.getParent() : DOMAIN, type, rdata);
  }

  private static List<Bytes> queryStub(
      int rcode, int section, DnsName owner, int type, String rdata) throws IOException {
    return callWithStub(
        rcode, section, owner, type, rdata, address -> ParentReader.queryDs(address, DOMAIN));
  }

  interface ResolverCall<T> {
    T call(HostAndPort address) throws IOException;
  }

  /** Runs {@code call} against a resolver on loopback whose only reply has one record. */
  static <T> T callWithStub(
      int rcode, int section, DnsName owner, int type, String rdata, ResolverCall<T> call)
      throws IOException {
    Record record = Record.fromString(owner.toName(), type, DClass.IN, 60, rdata, Name.root);
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Thread.startVirtualThread(
          new FutureTask<>(
              () -> {
                try (Socket socket = server.accept()) {
                  DataInputStream input = new DataInputStream(socket.getInputStream());
                  Message reply = new Message(input.readNBytes(input.readUnsignedShort()));
                  reply.getHeader().setFlag(Flags.QR);
                  reply.getHeader().setRcode(rcode);
                  reply.addRecord(record, section);
                  DataOutputStream output = new DataOutputStream(socket.getOutputStream());
                  output.writeShort(reply.toWire().length);
                  output.write(reply.toWire());
                  return reply;
                }
              }));
      return call.call(
          HostAndPort.fromParts(server.getInetAddress().getHostAddress(), server.getLocalPort()));
    }
  }
}
