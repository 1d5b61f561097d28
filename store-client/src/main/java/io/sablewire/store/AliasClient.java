package io.sablewire.store;

import com.google.common.util.concurrent.ListenableFuture;
import io.sablewire.core.model.DnsName;
import io.sablewire.store.format.StoreCodec;
import io.sablewire.store.proto.AliasRpc.ResolveTargetsReply;
import io.sablewire.store.proto.AliasRpc.ResolveTargetsRequest;
import io.sablewire.store.proto.AliasRpc.TargetStatus;
import io.sablewire.store.proto.AliasesGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;

/** Asks the healthy roots what they answer for ALIAS targets. Blocks. */
public final class AliasClient {
  private static final Duration TIMEOUT = Duration.ofSeconds(8);

  private final ClusterMonitor monitor;

  AliasClient(ClusterMonitor monitor) {
    this.monitor = monitor;
  }

  /**
   * Returns the A and then the AAAA status of each target. Where roots differ, it is that of one
   * with a problem, preferably one that has a last good answer.
   */
  public List<TargetStatus> resolveTargets(long zoneId, List<DnsName> targets)
      throws InterruptedException {
    ResolveTargetsRequest request =
        ResolveTargetsRequest.newBuilder()
            .setZoneId(zoneId)
            .addAllTargets(targets.stream().map(StoreCodec::encodeDomain).toList())
            .build();
    List<ListenableFuture<ResolveTargetsReply>> calls = new ArrayList<>();
    Set<RootConnection> calledRoots = new HashSet<>();
    for (Optional<RootConnection> root = monitor.getSelector().findHealthyRoot(calledRoots);
        root.isPresent();
        root = monitor.getSelector().findHealthyRoot(calledRoots)) {
      calledRoots.add(root.get());
      calls.add(
          AliasesGrpc.newFutureStub(root.get().bulkChannel)
              .withDeadlineAfter(TIMEOUT)
              .resolveTargets(request));
    }
    List<ResolveTargetsReply> replies = new ArrayList<>();
    Throwable failure = null;
    for (ListenableFuture<ResolveTargetsReply> call : calls) {
      try {
        replies.add(call.get());
      } catch (ExecutionException e) {
        failure = e.getCause();
      }
    }
    if (replies.isEmpty()) {
      throw new StoreUnavailableException("No root edge node can resolve ALIAS targets", failure);
    }
    return IntStream.range(0, 2 * targets.size())
        .mapToObj(
            index ->
                replies.stream()
                    .map(reply -> reply.getStatuses(index))
                    .max(Comparator.comparing(TargetStatus::getState))
                    .orElseThrow())
        .toList();
  }
}
