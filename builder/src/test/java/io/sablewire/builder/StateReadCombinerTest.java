package io.sablewire.builder;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.core.build.StoreReader.Result;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.store.DomainState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class StateReadCombinerTest {
  private static final DnsName FIRST = DnsName.parse("first.test");
  private static final DnsName SECOND = DnsName.parse("second.test");

  private record Call(long minPosition, List<DnsName> domains, CompletableFuture<Result> result) {
    void complete() {
      result.complete(new Result(minPosition, createStates(domains), Map.of(), List.of()));
    }
  }

  private final List<Call> calls = new ArrayList<>();
  private final StateReadCombiner combiner =
      new StateReadCombiner(
          (minPosition, domains) -> {
            calls.add(new Call(minPosition, domains, new CompletableFuture<>()));
            return calls.getLast().result();
          });

  @Test
  void combinesWaitingRequestsAtTheirHighestPosition() {
    var running = combiner.readStates(1, List.of(FIRST));
    var later = combiner.readStates(9, List.of(SECOND, FIRST));
    var earlier = combiner.readStates(5, List.of(SECOND));
    assertThat(calls).hasSize(1);

    calls.getFirst().complete();
    assertThat(running).isCompletedWithValue(createStates(List.of(FIRST)));
    assertThat(calls).extracting(Call::minPosition).containsExactly(1L, 9L);

    calls.getLast().complete();
    assertThat(later).isCompletedWithValue(createStates(List.of(SECOND, FIRST)));
    assertThat(earlier).isCompletedWithValue(createStates(List.of(SECOND)));
  }

  @Test
  void continuesAfterAFailedCall() {
    var failed = combiner.readStates(1, List.of(FIRST));
    calls.getFirst().result().completeExceptionally(new IllegalStateException());
    var next = combiner.readStates(2, List.of(SECOND));
    calls.getLast().complete();

    assertThat(failed).isCompletedExceptionally();
    assertThat(next).isCompletedWithValue(createStates(List.of(SECOND)));
  }

  private static List<DomainState> createStates(List<DnsName> domains) {
    return domains.stream().map(DomainState::createEmpty).toList();
  }
}
