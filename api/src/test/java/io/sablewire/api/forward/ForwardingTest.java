package io.sablewire.api.forward;

import static io.sablewire.api.write.WriteFixture.createEdit;
import static io.sablewire.api.write.WriteFixture.parseJson;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.net.HostAndPort;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.api.auth.CredentialCheck;
import io.sablewire.api.auth.Secrets;
import io.sablewire.api.write.RetryGuard;
import io.sablewire.api.write.WriteException;
import io.sablewire.api.write.WriteException.Reason;
import io.sablewire.api.write.WriteFixture;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.WriteRequest.PatchRRsets;
import io.sablewire.api.write.WriteRequest.UpdateZone;
import io.sablewire.api.write.WriteRequest.ZoneWrite;
import io.sablewire.api.write.WriteResult;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.core.model.Zone;
import io.sablewire.runtime.Token;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.history.Actor;
import io.sablewire.zonedb.history.ZoneHistory;
import io.sablewire.zonedb.query.AccountStore;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServer;
import io.vertx.ext.web.Router;
import java.net.InetAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An entry node that owns no shard, and an owner, on one database. */
class ForwardingTest {
  private final Vertx vertx = Vertx.vertx();
  private final BlockingQueue<WriteRequest> heldRequests = new LinkedBlockingQueue<>();
  private volatile boolean isOwnerStalled;
  private volatile boolean isOwnerReady = true;
  private volatile Duration clockOffset = Duration.ZERO;
  private WriteFixture entry;
  private WriteFixture owner;
  private HttpServer server;
  private ForwardingWriter writer;
  private Token token;
  private Zone zone;
  private Zone probe;

  @BeforeEach
  void connectNodes() throws Exception {
    entry = new WriteFixture(TestPostgres.openDatabase(1));
    owner = new WriteFixture(entry.database);
    token = new Token(new AccountStore(entry.database).readApiToken());
    Router router = Router.router(vertx);
    new ForwardServer(
            this::submitToOwner,
            owner.writer::getWatermark,
            () -> token,
            () -> isOwnerReady,
            hash -> new CredentialCheck(hash, () -> CredentialCheck.State.INVALID))
        .registerRoute(router);
    server = vertx.createHttpServer().requestHandler(router).listen(0, "127.0.0.1").await();
    zone = entry.createZone("forwarded.test");
    probe = entry.createZone("probe.test");
    // After a slow commit, the real timeout would make the entry node save the write itself.
    connectWriter(Duration.ofMinutes(5));
  }

  private void connectWriter(Duration stallTimeout) {
    owner.events.clear();
    Peers peers = createPeers(token);
    writer =
        new ForwardingWriter(
            entry.writer,
            entry.database,
            peers,
            _ -> new ShardOwners(1, List.of(new BitSet())),
            0,
            stallTimeout,
            () -> Instant.now().plus(clockOffset),
            new PrometheusRegistry());
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> execute(createEdit(probe, "www", 1)) != null && !owner.events.isEmpty());
    owner.events.clear();
  }

  @AfterEach
  void closeNodes() {
    vertx.close().await();
    owner.writer.close();
    entry.close();
  }

  @Test
  void returnsTheResultsAndRefusalsOfTheOwner() throws Exception {
    List<CompletableFuture<WriteResult>> edits =
        IntStream.range(0, 700).mapToObj(i -> submitWithKey(createEdit(zone, "n" + i, i))).toList();
    assertThat(edits.stream().map(edit -> edit.join().change()).toList())
        .containsExactlyInAnyOrderElementsOf(owner.events);

    WriteResult update =
        execute(
            new UpdateZone(
                new ZoneTarget(zone.id(), "alice", 701L), null, parseJson("{'min_ttl': 7}")));
    assertThat(owner.events).contains(update.change());
    assertThat(update.zone().settings().toString()).isEqualTo("{\"min_ttl\":7}");
    assertThat(update.account()).isEqualTo("alice");

    PatchRRsets edit = createEdit(zone, "www", 1);
    assertFailure(
        new PatchRRsets(new ZoneTarget(zone.id(), "bob"), edit.patches()), Reason.NOT_FOUND);
    assertFailure(
        new PatchRRsets(new ZoneTarget(zone.id(), null, 701L), edit.patches()),
        Reason.PRECONDITION_FAILED);
  }

  @Test
  void storesTheActorThatTheEntryNodeHasSeen() throws Exception {
    Actor actor = new Actor("id", InetAddress.ofLiteral("2001:db8::7"), Actor.Interface.HTTP);
    RetryGuard guard =
        new RetryGuard(
            RetryGuard.generateRequestId(),
            RetryGuard.NO_DEADLINE,
            null,
            CredentialCheck.NONE.withActor(actor));
    ZoneTarget target = new ZoneTarget(zone.id(), null).withGuard(guard);

    WriteResult result =
        writer.submit(new PatchRRsets(target, createEdit(zone, "www", 1).patches())).join();

    assertThat(owner.events).containsExactly(result.change());
    assertThat(new ZoneHistory(entry.database).readPage(zone.id(), 1, 1).getChanges())
        .map(change -> change.details().actor())
        .containsExactly(actor);
  }

  @Test
  void savesOnceAWriteThatAStalledOwnerExecutesAfterLaterOnes() throws Exception {
    connectWriter(PeerChannel.STALL_TIMEOUT);
    isOwnerStalled = true;
    assertThat(execute(createEdit(zone, "www", 1)).getVersion()).isEqualTo(2);
    assertThat(execute(createEdit(zone, "www", 2)).getVersion()).isEqualTo(3);

    PatchRRsets late = (PatchRRsets) heldRequests.take();
    ZoneTarget target = new ZoneTarget(zone.id(), null, null, () -> false, late.guard());
    assertThat(owner.execute(new PatchRRsets(target, late.patches())).getVersion()).isEqualTo(2);
    assertThat(execute(createEdit(zone, "www", 3)).getVersion()).isEqualTo(4);
  }

  @Test
  void keepsALaterWriteIfTheOwnerHasNotReadTheDisconnectOfAWriteWithoutAKey() throws Exception {
    assertLaterWriteIsKept(writer::submit);
  }

  @Test
  void keepsALaterWriteIfTheOwnerHasNotReadTheDisconnectOfAWriteWithAKey() throws Exception {
    assertLaterWriteIsKept(this::submitWithKey);
  }

  @Test
  void keepsALaterWriteIfAnAbandonedWriteWithAKeyHasNotReachedItsDeadline() throws Exception {
    RetryGuard guard =
        new RetryGuard(RetryGuard.generateRequestId(), System.currentTimeMillis() + 600_000);

    assertLaterWriteIsKept(request -> writer.submit(ForwardCodec.replaceGuard(request, guard)));
  }

  private void assertLaterWriteIsKept(Function<PatchRRsets, CompletableFuture<WriteResult>> submit)
      throws Exception {
    isOwnerStalled = true;
    AtomicBoolean hasLeft = new AtomicBoolean();
    ZoneTarget target = new ZoneTarget(zone.id(), null, null, hasLeft::get);
    CompletableFuture<WriteResult> reply =
        submit.apply(new PatchRRsets(target, createEdit(zone, "www", 1).patches()));
    await()
        .atMost(Duration.ofMinutes(1))
        .pollInterval(Duration.ofMillis(1))
        .until(() -> reply.isDone() || !heldRequests.isEmpty());
    hasLeft.set(true);
    entry.execute(createEdit(zone, "www", 2));

    if (heldRequests.poll() instanceof PatchRRsets late) {
      ZoneTarget unaware = new ZoneTarget(zone.id(), null).withGuard(late.guard());
      assertThatThrownBy(() -> owner.execute(new PatchRRsets(unaware, late.patches())))
          .hasMessageContaining("overtaken");
    }

    String findAddress = "SELECT right(rdata::text, 2) FROM rrsets WHERE generation = ?";
    assertThat(entry.queryTexts(zone, findAddress, zone.generation())).containsExactly("02");
  }

  @Test
  void savesAnOvertakenWriteItselfIfItsClientStillWaits() throws Exception {
    owner.execute(createEdit(zone, "www", 1));

    WriteResult overtaken = execute(createEdit(zone, "www", 2));

    assertThat(overtaken.getVersion()).isEqualTo(3);
    assertThat(overtaken.change()).isIn(entry.events).isNotIn(owner.events);
    // A client that waits for each reply does not overtake itself.
    assertThat(execute(createEdit(zone, "www", 3)).change()).isIn(owner.events);
    assertThat(execute(createEdit(zone, "www", 4)).change()).isIn(owner.events);
  }

  @Test
  void reportsAnUnknownOutcomeIfOnlyTheLocalCopyIsRefused() {
    connectWriter(PeerChannel.STALL_TIMEOUT);
    isOwnerStalled = true;
    assertFailure(
        new PatchRRsets(new ZoneTarget(zone.id(), null, 0L), createEdit(zone, "www", 1).patches()),
        Reason.OUTCOME_UNKNOWN);
  }

  @Test
  void tellsTheOwnerThatAClientHasLeft() {
    connectWriter(PeerChannel.STALL_TIMEOUT);
    AtomicBoolean hasLeft = new AtomicBoolean();
    ZoneTarget target = new ZoneTarget(zone.id(), null, null, hasLeft::get);
    isOwnerStalled = true;
    CompletableFuture<WriteResult> reply =
        submitWithKey(new PatchRRsets(target, createEdit(zone, "www", 1).patches()));
    await().atMost(Duration.ofMinutes(1)).until(() -> !heldRequests.isEmpty());
    WriteRequest forwarded = heldRequests.remove();
    hasLeft.set(true);
    isOwnerStalled = false;

    // Saved writes keep the channel open, whose closing would abandon all its writes.
    await()
        .atMost(Duration.ofMinutes(1))
        .pollInterval(Duration.ofMillis(10))
        .until(() -> execute(createEdit(zone, "other", 1)) != null && forwarded.hasClientLeft());
    assertThat(reply).failsWithin(Duration.ofMinutes(1));
  }

  @Test
  void letsTheOwnerCheckTheToken() {
    CredentialCheck credential =
        new CredentialCheck(Secrets.hashToken("revoked"), () -> CredentialCheck.State.VALID);
    ZoneTarget target =
        new ZoneTarget(zone.id(), "alice")
            .withGuard(new RetryGuard(null, RetryGuard.NO_DEADLINE, null, credential));

    assertFailure(
        new PatchRRsets(target, createEdit(zone, "www", 1).patches()), Reason.UNAUTHENTICATED);
  }

  @Test
  void savesAWriteWhoseOwnerStops() throws Exception {
    isOwnerStalled = true;
    CompletableFuture<WriteResult> reply = submitWithKey(createEdit(zone, "www", 1));
    assertThat(heldRequests.poll(60, SECONDS)).isNotNull();
    server.close().await();
    assertThat(reply.get(60, SECONDS).getVersion()).isEqualTo(2);
  }

  @Test
  void savesAWriteItselfWhileTheOwnerIsNotReady() throws Exception {
    isOwnerReady = false;
    assertThat(execute(createEdit(zone, "www", 1)).getVersion()).isEqualTo(2);
    assertThat(owner.events).isEmpty();
  }

  @Test
  void savesAWriteItselfAfterItsClockHasSteppedBack() throws Exception {
    clockOffset = Duration.ofMinutes(-1);
    assertThat(execute(createEdit(zone, "www", 1)).getVersion()).isEqualTo(2);
  }

  @Test
  void refusesAPeerWithAnotherToken() {
    Peers stranger = createPeers(Token.generate());
    assertThatThrownBy(() -> stranger.connect(stranger.addresses().getFirst()).await())
        .hasMessageContaining("401");
  }

  private CompletableFuture<WriteResult> submitToOwner(WriteRequest request) {
    if (!isOwnerStalled) {
      return owner.writer.submit(request);
    }
    heldRequests.add(request);
    return new CompletableFuture<>();
  }

  private Peers createPeers(Token token) {
    return Peers.create(
        List.of(HostAndPort.fromParts("127.0.0.1", server.actualPort())),
        HostAndPort.fromParts("entry.invalid", 1),
        vertx,
        Optional.empty(),
        () -> token);
  }

  private CompletableFuture<WriteResult> submitWithKey(ZoneWrite request) {
    RetryGuard guard =
        new RetryGuard(
            RetryGuard.generateRequestId(),
            RetryGuard.NO_DEADLINE,
            null,
            request.guard().credential());
    return writer.submit(ForwardCodec.replaceGuard(request, guard));
  }

  private WriteResult execute(ZoneWrite request) throws Exception {
    return submitWithKey(request).get(60, SECONDS);
  }

  private void assertFailure(ZoneWrite request, Reason reason) {
    assertThatThrownBy(() -> execute(request))
        .cause()
        .isInstanceOfSatisfying(
            WriteException.class, error -> assertThat(error.getReason()).isEqualTo(reason));
  }
}
