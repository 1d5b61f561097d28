package io.sablewire.api.status;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.sablewire.core.build.StoreReader;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.store.DomainState;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ProgressWatcherTest {
  private static final DnsName DOMAIN = DnsName.parse("shop.test");
  private static final Change CHANGE =
      new Change(
          DOMAIN,
          new DomainVersion(5, 5),
          4,
          1,
          Change.Kind.REBUILD,
          List.of(),
          List.of(),
          List.of());

  private final BlockingQueue<StoreReader.Result> replies = new LinkedBlockingQueue<>();
  private final List<Long> knownPositions = new CopyOnWriteArrayList<>();
  private final ProgressWatcher watcher =
      new ProgressWatcher(
          (_, _, position, _) -> {
            knownPositions.add(position);
            return Uninterruptibles.takeUninterruptibly(replies);
          });

  @Test
  void makesOneCallForAllWaitersOfAChange() throws Exception {
    List<CompletableFuture<StoreReader.Result>> waiters =
        Stream.generate(() -> watcher.awaitProgress(1, CHANGE, createResult(3)))
            .limit(1000)
            .toList();
    replies.add(createResult(5));
    for (CompletableFuture<StoreReader.Result> waiter : waiters) {
      assertThat(waiter.get(1, TimeUnit.MINUTES)).isEqualTo(createResult(5));
    }
    assertThat(knownPositions).containsExactly(30L);
  }

  @Test
  void givesNoWaiterAStateOfAPreviousLog() {
    assertThat(watcher.awaitProgress(1, CHANGE, createResult(3)))
        .isNotSameAs(watcher.awaitProgress(2, CHANGE, createResult(3)));
    replies.addAll(List.of(createResult(5), createResult(5)));
  }

  private static StoreReader.Result createResult(long version) {
    DomainState state =
        DomainState.create(
            DOMAIN, new DomainVersion(version, version), version, version, List.of(1L));
    return new StoreReader.Result(10 * version, List.of(state), Map.of(), List.of());
  }
}
