package io.sablewire.edge;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.MoreExecutors;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.edge.replica.EdgeStore;
import io.sablewire.edge.replica.PageScan;
import io.sablewire.edge.replica.ReplicaSnapshot;
import io.sablewire.edge.replica.SnapshotLists;
import io.sablewire.edge.replication.ReportedHeads;
import io.sablewire.edge.replication.Subtree;
import io.sablewire.edge.replication.TieBreaker;
import io.sablewire.edge.rpc.Calls;
import io.sablewire.edge.rpc.ServerStream;
import io.sablewire.store.StoreClient;
import io.sablewire.store.format.StoreCodec;
import io.sablewire.store.proto.LogFormat.State;
import io.sablewire.store.proto.StoreGrpc.StoreImplBase;
import io.sablewire.store.proto.StoreRpc.AuditReply;
import io.sablewire.store.proto.StoreRpc.AuditReport;
import io.sablewire.store.proto.StoreRpc.AwaitVersionRequest;
import io.sablewire.store.proto.StoreRpc.ForgetSiteReply;
import io.sablewire.store.proto.StoreRpc.ForgetSiteRequest;
import io.sablewire.store.proto.StoreRpc.HashReply;
import io.sablewire.store.proto.StoreRpc.HashRequest;
import io.sablewire.store.proto.StoreRpc.ListBuildsReply;
import io.sablewire.store.proto.StoreRpc.ListBuildsRequest;
import io.sablewire.store.proto.StoreRpc.ListOpenWorkRequest;
import io.sablewire.store.proto.StoreRpc.ListStatesRequest;
import io.sablewire.store.proto.StoreRpc.ReadReply;
import io.sablewire.store.proto.StoreRpc.ReadRequest;
import io.sablewire.store.proto.StoreRpc.Report;
import io.sablewire.store.proto.StoreRpc.WatchRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Function;

/** Serves reads of the replica, and status reports, to store clients. */
final class StoreService extends StoreImplBase {
  /** A client repeats a read that times out, on another root if this one lags. */
  private static final Duration POSITION_TIMEOUT = Duration.ofSeconds(1);

  private static final int MAX_PAGES_BYTES = 8 << 20;

  /** A thread handoff costs more than this many lookups, so smaller reads run where they are. */
  private static final int MAX_INLINE_LOOKUPS = 32;

  private final EdgeStore store;
  private final Subtree subtree;
  private final ReportedHeads reportedHeads;
  private final TieBreaker tieBreaker;
  private final HashScanner hashScanner;
  // The server's limit on calls per connection bounds its queue.
  private final Executor scanExecutor =
      new ForkJoinPool(
          Math.clamp(2L * Runtime.getRuntime().availableProcessors(), 4, 32),
          ForkJoinPool.defaultForkJoinWorkerThreadFactory,
          null,
          true);

  StoreService(
      EdgeStore store, Subtree subtree, ReportedHeads reportedHeads, TieBreaker tieBreaker) {
    this.tieBreaker = tieBreaker;
    this.reportedHeads = reportedHeads;
    this.store = store;
    this.subtree = subtree;
    hashScanner = new HashScanner(store);
  }

  @Override
  public void read(ReadRequest request, StreamObserver<ReadReply> responses) {
    if (request.hasRequiredHead() && !reportedHeads.confirmHead(request.getRequiredHead())) {
      responses.onError(
          Status.UNAVAILABLE
              .withDescription(
                  "The replica lacks position=%d of logId=%d, or its log has lost records"
                      .formatted(
                          request.getRequiredHead().getPosition(),
                          request.getRequiredHead().getLogId()))
              .asException());
      return;
    }
    boolean isSmall =
        request.getRangesCount() == 0
            && request.getDomainsCount() + request.getKeysCount() <= MAX_INLINE_LOOKUPS;
    sendRead(
        responses,
        request.getMinPosition(),
        isSmall ? MoreExecutors.directExecutor() : scanExecutor,
        snapshot -> readAll(snapshot, request));
  }

  @Override
  public void listOpenWork(ListOpenWorkRequest request, StreamObserver<ReadReply> responses) {
    sendRead(
        responses,
        request.getMinPosition(),
        scanExecutor,
        snapshot -> {
          DnsName after =
              request.hasAfterDomain() ? StoreCodec.decodeDomain(request.getAfterDomain()) : null;
          int maxCount = checkCount(request.getMaxCount());
          return createReply(snapshot)
              .addAllStates(
                  SnapshotLists.listOpenWork(
                      snapshot, request.getPartitionsList(), after, maxCount))
              .build();
        });
  }

  @Override
  public void listStates(ListStatesRequest request, StreamObserver<ReadReply> responses) {
    sendRead(
        responses,
        request.getMinPosition(),
        scanExecutor,
        snapshot ->
            createReply(snapshot)
                .addAllStates(
                    SnapshotLists.listStates(
                        snapshot,
                        request.hasAfterDomain()
                            ? StoreCodec.decodeDomain(request.getAfterDomain())
                            : null,
                        checkCount(request.getMaxCount())))
                .build());
  }

  @Override
  public void listBuilds(ListBuildsRequest request, StreamObserver<ListBuildsReply> responses) {
    sendRead(
        responses,
        request.getMinPosition(),
        scanExecutor,
        snapshot ->
            ListBuildsReply.newBuilder()
                .addAllBuilds(
                    SnapshotLists.listBuilds(
                        snapshot, request.getZoneId(), checkCount(request.getMaxCount())))
                .build());
  }

  @Override
  public void awaitVersion(AwaitVersionRequest request, StreamObserver<ReadReply> responses) {
    DnsName domain = StoreCodec.decodeDomain(request.getDomain());
    Calls.sendReply(
        responses,
        () ->
            readAfter(
                store.awaitVersion(
                    domain,
                    request.getVersion(),
                    request.hasKnownPosition() ? request.getKnownPosition() : -1,
                    Duration.ofMillis(request.getTimeoutMillis())),
                0,
                MoreExecutors.directExecutor(),
                snapshot -> {
                  State state = snapshot.readState(domain);
                  return ReadReply.newBuilder()
                      .setLogId(snapshot.getLogId())
                      .setPosition(state.getPosition())
                      .addStates(state)
                      .build();
                }));
  }

  @Override
  public void forgetSite(ForgetSiteRequest request, StreamObserver<ForgetSiteReply> responses) {
    Calls.sendReply(
        responses,
        () ->
            subtree
                .forgetSite(request.getName())
                .thenApply(_ -> ForgetSiteReply.getDefaultInstance()));
  }

  @Override
  public void reportAudit(AuditReport request, StreamObserver<AuditReply> responses) {
    tieBreaker.recordAudit(request, store.getCursor().position());
    Calls.sendReply(
        responses, () -> CompletableFuture.completedFuture(AuditReply.getDefaultInstance()));
  }

  @Override
  public void hashReplica(HashRequest request, StreamObserver<HashReply> responses) {
    hashScanner.startScan(new ServerStream<>(responses));
  }

  @Override
  public StreamObserver<WatchRequest> watch(StreamObserver<Report> responses) {
    ServerStream<Report> stream = new ServerStream<>(responses);
    Subtree.Watcher watcher = subtree.addWatcher(stream::offerMessage);
    return new StreamObserver<>() {
      @Override
      public void onNext(WatchRequest request) {
        if (request.hasRoot()) {
          subtree.rememberSite(request.getRoot());
        }
        reportedHeads.addHead(request.getHead());
        watcher.limitSiteRate(request.getMaxSitesPerSecond());
        watcher.requestPosition(request.getPosition());
      }

      @Override
      public void onError(Throwable error) {
        watcher.close();
      }

      @Override
      public void onCompleted() {
        watcher.close();
        stream.closeStream(Status.OK);
      }
    };
  }

  private <T> void sendRead(
      StreamObserver<T> responses,
      long minPosition,
      Executor executor,
      Function<ReplicaSnapshot, T> read) {
    Calls.sendReply(
        responses,
        () ->
            readAfter(
                !store.isReady() || store.getCursor().position() >= minPosition
                    ? CompletableFuture.completedFuture(true)
                    : store.awaitPosition(minPosition, POSITION_TIMEOUT),
                minPosition,
                executor,
                read));
  }

  private <T> CompletableFuture<T> readAfter(
      CompletableFuture<Boolean> wait,
      long minPosition,
      Executor executor,
      Function<ReplicaSnapshot, T> read) {
    return wait.thenApplyAsync(
        _ -> {
          try (ReplicaSnapshot snapshot = store.openSnapshot()) {
            long position = snapshot.getCursor().position();
            checkState(
                position >= minPosition,
                "position=%s is below minPosition=%s",
                position,
                minPosition);
            return read.apply(snapshot);
          }
        },
        // A waiting read must not run on the replication thread that releases it.
        wait.isDone() ? executor : scanExecutor);
  }

  private static ReadReply.Builder createReply(ReplicaSnapshot snapshot) {
    return ReadReply.newBuilder()
        .setLogId(snapshot.getLogId())
        .setPosition(snapshot.getCursor().position());
  }

  private static ReadReply readAll(ReplicaSnapshot snapshot, ReadRequest request) {
    ReadReply.Builder reply = createReply(snapshot);
    if (request.hasRequiredHead()) {
      reply.setFrameChecksum(snapshot.getCursor().frameChecksum());
    }
    for (ByteString domain : request.getDomainsList()) {
      reply.addStates(snapshot.readState(StoreCodec.decodeDomain(domain)));
    }
    long maxValueBytes =
        request.getMaxValueBytes() > 0
            ? Math.min(request.getMaxValueBytes(), StoreClient.MAX_VALUE_BYTES)
            : StoreClient.MAX_VALUE_BYTES;
    long valueBytes = 0;
    for (ByteString key : request.getKeysList()) {
      byte[] value = snapshot.getValueOrUnknown(key.toByteArray());
      if (value != null) {
        valueBytes += value.length;
        if (valueBytes > maxValueBytes) {
          throw Status.RESOURCE_EXHAUSTED.asRuntimeException();
        }
        reply.getValuesBuilder().addKeys(key).addValues(UnsafeByteOperations.unsafeWrap(value));
      }
    }
    long[] remainingBytes = {MAX_PAGES_BYTES};
    for (ReadRequest.Range range : request.getRangesList()) {
      ReadReply.Entries.Builder page = ReadReply.Entries.newBuilder().setNext(range.getFrom());
      if (remainingBytes[0] > 0 && range.getMaxKeys() > 0) {
        KeyRange keys =
            new KeyRange(
                StoreCodec.decodeBytes(range.getFrom()), StoreCodec.decodeBytes(range.getTo()));
        ReplicaSnapshot.Visitor visitor =
            (key, value) -> {
              page.addKeys(UnsafeByteOperations.unsafeWrap(key));
              page.addValues(UnsafeByteOperations.unsafeWrap(value));
              remainingBytes[0] -= key.length + value.length;
              return remainingBytes[0] > 0 && page.getKeysCount() < range.getMaxKeys();
            };
        Bytes next =
            request.getLimitsTombstones()
                ? snapshot.scanEdgeKeys(keys, true, visitor)
                : PageScan.scanPage(snapshot, keys, visitor);
        page.setNext(StoreCodec.encodeBytes(next));
      }
      reply.addPages(page);
    }
    return reply.build();
  }

  private static int checkCount(int maxCount) {
    if (maxCount < 1 || maxCount > StoreClient.MAX_LIST_COUNT) {
      throw Status.INVALID_ARGUMENT
          .withDescription(
              "maxCount=%d is not in 1..%d".formatted(maxCount, StoreClient.MAX_LIST_COUNT))
          .asRuntimeException();
    }
    return maxCount;
  }
}
