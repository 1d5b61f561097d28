package io.sablewire.edge.dns;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.plan.ScopeKind;
import io.sablewire.core.store.BuildRecord;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.core.store.Failure;
import io.sablewire.core.store.PendingActivation;
import io.sablewire.core.store.ZoneState;
import io.sablewire.core.store.ZoneSync;
import io.sablewire.edge.replica.EdgeStore;
import io.sablewire.edge.replica.RocksSettings;
import io.sablewire.store.format.Frames;
import io.sablewire.store.format.StoreCodec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Type;

/** A saved domain whose first build has not succeeded. */
final class MissingDomainTest {
  private static final DnsName CHILD = DnsName.parse("child.shop.test");
  private static final Failure FAILURE = new Failure("malformed row", false);

  @TempDir Path directory;
  private EdgeStore store;
  private long batchId;

  @BeforeEach
  void openStore() {
    store = new EdgeStore(directory, new RocksSettings(64 << 20, 1 << 20, false));
    reopenStore();
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @Test
  void answersServfailUntilTheFirstBuildIsComplete() throws IOException {
    applyState(0, FAILURE);
    assertThat(queryRcode("www.child.shop.test.")).isEqualTo(Rcode.SERVFAIL);
    assertThat(queryRcode("www.other.shop.test.")).isEqualTo(Rcode.REFUSED);

    applyHeldActivation(2, false);
    reopenStore();
    assertThat(queryRcode("www.child.shop.test.")).isEqualTo(Rcode.SERVFAIL);

    applyState(3, null);
    assertThat(queryRcode("www.child.shop.test.")).isEqualTo(Rcode.REFUSED);
  }

  @Test
  void servesTheLastBuiltVersionOfADomainWithoutAnOwner() throws IOException {
    applyState(1, FAILURE);
    assertThat(queryRcode("www.child.shop.test.")).isEqualTo(Rcode.REFUSED);

    applyHeldActivation(2, true);
    assertThat(queryRcode("www.child.shop.test.")).isEqualTo(Rcode.REFUSED);
  }

  /** Waits for the domain filter, because every key passes it while it loads. */
  private void reopenStore() {
    store.close();
    store.ensureOpen();
    store.startServing();
    Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().equals("domain-filter"))
        .forEach(Uninterruptibles::joinUninterruptibly);
  }

  private void applyHeldActivation(long version, boolean isPreviousOwnerKnown) {
    BuildRecord build = new BuildRecord(7, 2, ScopeKind.FULL, "", 0, 2, 0, 0, 0);
    ZoneState zone = ZoneState.createDefault(7).withSync(new ZoneSync.Held(0, build, false));
    applyState(
        version, List.of(zone), new PendingActivation(7, 2, 2, 0, isPreviousOwnerKnown), null);
  }

  private void applyState(long version, @Nullable Failure failure) {
    applyState(version, List.of(), null, failure);
  }

  private void applyState(
      long version,
      List<ZoneState> zones,
      @Nullable PendingActivation activation,
      @Nullable Failure failure) {
    batchId++;
    DomainState state =
        new DomainState(
            CHILD,
            new DomainVersion(version, version),
            batchId,
            batchId,
            EdgeKeys.FORMAT_VERSION,
            Lists.transform(zones, ZoneState::zoneId),
            zones,
            activation,
            failure,
            version);
    byte[] payload =
        StoreCodec.encodeRecord(new EdgeBatch(batchId - 1, state, List.of(), List.of()));
    store.applyFrames(List.of(Frames.encodeFrame(payload)), _ -> {});
  }

  private int queryRcode(String name) throws IOException {
    Query query = Query.decode(AnswerCase.createQuery(name, Type.A).toWire());
    try (DnsSnapshot snapshot = store.openQuerySnapshot()) {
      return QueryResolver.resolveQuestion(snapshot, query.question()).rcode;
    }
  }
}
