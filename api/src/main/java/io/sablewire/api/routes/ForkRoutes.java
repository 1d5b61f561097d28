package io.sablewire.api.routes;

import com.google.common.collect.Lists;
import io.sablewire.api.http.ApiRequest;
import io.sablewire.api.http.ApiResponse;
import io.sablewire.api.http.RouteGroup;
import io.sablewire.api.http.Routes;
import io.sablewire.api.write.RetryGuard;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.ZoneWriter;
import io.sablewire.core.build.ChangeHistory;
import io.sablewire.core.build.ZoneSnapshot;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.store.DomainState;
import io.sablewire.store.StoreClient;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.snapshot.SnapshotSource;
import io.vertx.core.http.HttpMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Accepts every forked history, flagged or not, in pages of the edge store's domains. */
public record ForkRoutes(ZoneWriter writer, ZoneDatabase database, StoreClient store)
    implements RouteGroup {
  private static final int PAGE_SIZE = 500;
  private static final SnapshotSource SNAPSHOTS =
      new SnapshotSource("forks", 1, Duration.ofSeconds(30));

  private record PageBody(List<String> domains, @Nullable String nextCursor) {}

  @Override
  public void registerRoutes(Routes routes) {
    routes.addBlocking(HttpMethod.POST, "/v1/accept-history", this::acceptPage, "cursor");
  }

  private ApiResponse acceptPage(ApiRequest request) {
    request.requireOperator("accept forked histories");
    request.parseOptionalBody();
    DnsName cursor = request.getQueryOption("cursor", DnsName::parse);
    List<DomainState> states = store.listStates(store.getHeadPosition(), cursor, PAGE_SIZE);
    List<DomainState> forks = findForks(database, states);
    RetryGuard guard = request.createRetryGuard(null).restartTimeout();
    CompletableFuture.allOf(
            forks.stream()
                .map(
                    state ->
                        writer.submit(
                            new WriteRequest.AcceptHistory(
                                state.domain(), state.version(), state.serial(), guard)))
                .toArray(CompletableFuture<?>[]::new))
        .join();
    return new ApiResponse(
        202,
        new PageBody(
            forks.stream().map(state -> state.domain().toString()).toList(),
            states.isEmpty() ? null : states.getLast().domain().toString()));
  }

  /** Returns those {@code states} that have a fork that is not accepted. */
  static List<DomainState> findForks(ZoneDatabase database, List<DomainState> states) {
    return database.runWithRerouting(() -> selectForks(database, states));
  }

  /** Only a primary's snapshot that is opened after {@code states} were read can prove a fork. */
  private static List<DomainState> selectForks(ZoneDatabase database, List<DomainState> states) {
    List<DomainState> forks = new ArrayList<>();
    states.stream()
        .collect(Collectors.groupingBy(state -> database.getShard(state.domain())))
        .forEach((shard, shardStates) -> addForks(shard, shardStates, forks));
    return forks;
  }

  private static void addForks(Shard shard, List<DomainState> states, List<DomainState> forks) {
    try (ZoneSnapshot snapshot = SNAPSHOTS.openOnPrimary(shard)) {
      List<ZoneSnapshot.DomainRow> rows =
          snapshot.readDomains(
              Lists.transform(
                  states,
                  state -> new ZoneSnapshot.ChangeQuery(state.domain(), state.version().number())));
      for (int i = 0; i < states.size(); i++) {
        DomainState state = states.get(i);
        if (new ChangeHistory(snapshot, rows.get(i), state.version().number())
            .needsAcceptance(state)) {
          forks.add(state);
        }
      }
    }
  }
}
