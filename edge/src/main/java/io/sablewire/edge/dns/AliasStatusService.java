package io.sablewire.edge.dns;

import com.google.common.collect.Lists;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.sablewire.core.model.DnsName;
import io.sablewire.edge.alias.PendingLookupException;
import io.sablewire.edge.alias.TargetAnswer;
import io.sablewire.edge.alias.TargetSource;
import io.sablewire.edge.rpc.Calls;
import io.sablewire.store.format.StoreCodec;
import io.sablewire.store.proto.AliasRpc.ResolveTargetsReply;
import io.sablewire.store.proto.AliasRpc.ResolveTargetsRequest;
import io.sablewire.store.proto.AliasRpc.TargetStatus;
import io.sablewire.store.proto.AliasesGrpc.AliasesImplBase;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/** Tells API nodes what this node answers for ALIAS targets. */
public final class AliasStatusService extends AliasesImplBase {
  private static final List<Integer> ADDRESS_TYPES = List.of(Type.A, Type.AAAA);
  private static final int MAX_LISTED_ADDRESS_COUNT = 64;

  private final DnsStore store;
  private final TargetSource externalTargets;
  // The server's limit on calls per connection bounds its queue.
  private final Executor executor =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("alias-status").daemon().factory());

  public AliasStatusService(DnsStore store, TargetSource externalTargets) {
    this.store = store;
    this.externalTargets = externalTargets;
  }

  @Override
  public void resolveTargets(
      ResolveTargetsRequest request, StreamObserver<ResolveTargetsReply> responses) {
    Calls.sendReply(
        responses,
        () ->
            CompletableFuture.completedFuture(request)
                .thenComposeAsync(this::createReply, executor));
  }

  CompletableFuture<ResolveTargetsReply> createReply(ResolveTargetsRequest request) {
    List<CompletableFuture<TargetAnswer>> answers = new ArrayList<>();
    for (DnsName target : Lists.transform(request.getTargetsList(), StoreCodec::decodeDomain)) {
      ADDRESS_TYPES.forEach(type -> answers.add(requestAnswer(request, target, type)));
    }
    return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ ->
                ResolveTargetsReply.newBuilder()
                    .addAllStatuses(Lists.transform(answers, answer -> encodeStatus(answer.join())))
                    .build());
  }

  /** Reads the answer when its own wait ends, as it may expire during that of another target. */
  private CompletableFuture<TargetAnswer> requestAnswer(
      ResolveTargetsRequest request, DnsName target, int type) {
    try {
      return CompletableFuture.completedFuture(
          resolveTarget(request, target, type, /* mayWait= */ true));
    } catch (PendingLookupException e) {
      CompletableFuture<@Nullable Void> waitEnd = new CompletableFuture<>();
      e.runAfterWait(() -> waitEnd.complete(null));
      return waitEnd.thenApplyAsync(
          _ -> resolveTarget(request, target, type, /* mayWait= */ false), executor);
    }
  }

  private TargetAnswer resolveTarget(
      ResolveTargetsRequest request, DnsName target, int type, boolean mayWait) {
    if (!store.canAnswer()) {
      throw Status.UNAVAILABLE.withDescription("The node is not serving").asRuntimeException();
    }
    try (DnsSnapshot snapshot = store.openQuerySnapshot()) {
      return new AliasResolver(externalTargets, mayWait)
          .resolveTarget(snapshot, request.getZoneId(), target, type);
    }
  }

  private static TargetStatus encodeStatus(TargetAnswer answer) {
    TargetStatus.Builder status =
        TargetStatus.newBuilder()
            .setState(
                switch (answer.state()) {
                  case OK -> TargetStatus.State.OK;
                  case STALE -> TargetStatus.State.STALE;
                  case FAILED -> TargetStatus.State.FAILED;
                });
    if (answer.addresses() != null) {
      answer.addresses().rdata().stream()
          .limit(MAX_LISTED_ADDRESS_COUNT)
          .forEach(rdata -> status.addAddresses(StoreCodec.encodeBytes(rdata)));
    }
    if (answer.error() != null) {
      status.setError(answer.error());
    }
    if (answer.resolvedAt() != null) {
      status.setResolvedAtMillis(answer.resolvedAt().toEpochMilli());
    }
    return status.build();
  }
}
