package io.sablewire.edge.dns;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.RecordTypes;
import io.sablewire.edge.alias.PendingLookupException;
import io.sablewire.edge.alias.TargetAnswer;
import io.sablewire.edge.alias.TargetAnswer.State;
import io.sablewire.runtime.dns.DnsServer;
import io.sablewire.runtime.dns.DnsServerLimits;
import io.sablewire.store.format.StoreCodec;
import io.sablewire.store.proto.AliasRpc.ResolveTargetsReply;
import io.sablewire.store.proto.AliasRpc.ResolveTargetsRequest;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Type;

/** A target whose lookup is pending must not affect the answers for other names. */
class AliasWaitTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final ResponderFixture fixture = new ResponderFixture();

  @Test
  void endsTheWaitsThatDelayAPipelinedQuery() throws IOException {
    String records = "@ 60 TYPE%d \\# 3 017800\nwww 60 A 192.0.2.1\n".formatted(RecordTypes.ALIAS);
    fixture.addZone("a.", "{}", records);
    fixture.aliasTargets =
        (_, mayWait) -> {
          if (mayWait) {
            throw new PendingLookupException(new CompletableFuture<>());
          }
          return TargetAnswer.createFailure("The resolver has not answered yet");
        };
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (DnsServer server =
            new DnsServer(address, DnsServerLimits.createDefault(), fixture.responder);
        Socket socket = new Socket()) {
      socket.setSoTimeout((int) TIMEOUT.toMillis());
      socket.connect(server.getLocalAddress());
      int aliasQueryCount = 10;
      ByteBuffer requests = ByteBuffer.allocate(1024);
      for (int index = 0; index <= aliasQueryCount; index++) {
        byte[] query =
            AnswerCase.createQuery(index < aliasQueryCount ? "a." : "www.a.", Type.A).toWire();
        requests.putShort((short) query.length).put(query);
      }
      socket.getOutputStream().write(requests.array(), 0, requests.position());
      DataInputStream input = new DataInputStream(socket.getInputStream());
      for (int index = 0; index <= aliasQueryCount; index++) {
        assertThat(new Message(input.readNBytes(input.readUnsignedShort())).getRcode())
            .isEqualTo(index < aliasQueryCount ? Rcode.SERVFAIL : Rcode.NOERROR);
      }
    }
  }

  @Test
  void reportsATargetThatExpiresDuringTheWaitForAnotherAsOk() {
    DnsName slowTarget = DnsName.parse("slow.example.");
    CompletableFuture<Boolean> slowLookup = new CompletableFuture<>();
    AliasStatusService service =
        new AliasStatusService(
            fixture.store,
            (key, mayWait) -> {
              if (key.target().equals(slowTarget) && mayWait) {
                throw new PendingLookupException(slowLookup);
              }
              return new TargetAnswer(
                  slowLookup.isDone() ? State.STALE : State.OK, null, 0, null, null);
            });
    CompletableFuture<ResolveTargetsReply> reply =
        service.createReply(
            ResolveTargetsRequest.newBuilder()
                .addTargets(StoreCodec.encodeDomain(DnsName.parse("fast.example.")))
                .addTargets(StoreCodec.encodeDomain(slowTarget))
                .build());
    slowLookup.complete(true);
    assertThat(reply).succeedsWithin(TIMEOUT);
    assertThat(reply.join().getStatusesList())
        .extracting(status -> status.getState().name())
        .containsExactly("OK", "OK", "STALE", "STALE");
  }
}
