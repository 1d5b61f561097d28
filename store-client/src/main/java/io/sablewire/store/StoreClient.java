package io.sablewire.store;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.MoreExecutors;
import io.grpc.Deadline;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.sablewire.core.build.ReadLimitException;
import io.sablewire.core.build.StoreReader;
import io.sablewire.core.keys.ImagePointer;
import io.sablewire.core.keys.KeyValue;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.store.BuildRecord;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.LogHead;
import io.sablewire.runtime.Token;
import io.sablewire.store.FailoverCall.Kind;
import io.sablewire.store.format.LogIdentity;
import io.sablewire.store.format.StoreCodec;
import io.sablewire.store.proto.DrainGrpc;
import io.sablewire.store.proto.LogFormat.Build;
import io.sablewire.store.proto.StoreGrpc.StoreFutureStub;
import io.sablewire.store.proto.StoreRpc.AppliedPosition;
import io.sablewire.store.proto.StoreRpc.AuditReport;
import io.sablewire.store.proto.StoreRpc.AwaitVersionRequest;
import io.sablewire.store.proto.StoreRpc.DrainRequest;
import io.sablewire.store.proto.StoreRpc.ListBuildsRequest;
import io.sablewire.store.proto.StoreRpc.ListOpenWorkRequest;
import io.sablewire.store.proto.StoreRpc.ListStatesRequest;
import io.sablewire.store.proto.StoreRpc.ReadReply;
import io.sablewire.store.proto.StoreRpc.ReadRequest;
import io.sablewire.store.proto.StoreRpc.Site;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the edge store from whichever root is healthy. Given one address, it reads that node, which
 * need not be a root. Thread-safe.
 *
 * <p>A read uses one snapshot at or after its {@code minPosition}, and fails with {@link
 * StoreUnavailableException} after five seconds. Futures complete on an event loop, so their
 * callbacks must not block.
 */
public final class StoreClient implements StoreReader, AutoCloseable {
  /** The largest {@code maxCount} of a list. */
  public static final int MAX_LIST_COUNT = 10_000;

  /** A read whose keys have more value bytes fails with {@link ReadLimitException}. */
  public static final int MAX_VALUE_BYTES = 32 << 20;

  private static final Duration DISTANCE_PROBE_INTERVAL = Duration.ofMillis(500);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration APPEND_TIMEOUT = Duration.ofSeconds(20);

  private final ClusterMonitor monitor;
  // The highest position of any reply.
  private final AtomicReference<AppliedPosition> lastRead =
      new AtomicReference<>(AppliedPosition.getDefaultInstance());

  public StoreClient(List<HostAndPort> addresses, StoreTransport transport) {
    checkArgument(!addresses.isEmpty(), "addresses must not be empty");
    monitor = new ClusterMonitor(addresses, transport);
  }

  StoreClient(ClusterMonitor monitor) {
    this.monitor = monitor;
  }

  /** Returns a writer that appends through the roots. Close it before this client. */
  public RemoteLogWriter openLogWriter(Token appendToken) {
    return new RemoteLogWriter(monitor, appendToken, APPEND_TIMEOUT, this::tryRecordApplied);
  }

  /** {@code appendToken} may be null only if the roots have none. */
  public ImageUploader createUploader(@Nullable Token appendToken) {
    return new ImageUploader(monitor, appendToken);
  }

  public AliasClient createAliasClient() {
    return new AliasClient(monitor);
  }

  @Override
  public Result read(Query query) {
    return startRead(query).get();
  }

  @Override
  public Supplier<Result> startRead(Query query) {
    CompletableFuture<ReadReply> reply = sendRead(query, Kind.SMALL);
    return () -> decodeResult(getResult(reply));
  }

  /** Like {@link #startRead}, but prefers a root that {@link #runDistanceProbes} finds near. */
  public Supplier<Result> startNearRead(Query query) {
    CompletableFuture<ReadReply> reply = sendRead(query, Kind.URGENT);
    return () -> decodeResult(getResult(reply));
  }

  /** Measures the round-trip time to each root until the thread is interrupted. */
  public void runDistanceProbes() throws InterruptedException {
    while (true) {
      Thread.sleep(DISTANCE_PROBE_INTERVAL);
      monitor.probeDistances();
    }
  }

  /**
   * Has a root compare {@code recorded} with its log, and returns a head that covers all earlier
   * reads of this client. If the log has lost {@code recorded}, the root restarts it, and the call
   * fails until then.
   */
  public LogHead confirmHead(LogHead recorded) {
    ReadRequest.Builder request =
        ReadRequest.newBuilder()
            .setRequiredHead(
                AppliedPosition.newBuilder()
                    .setLogId(recorded.logId())
                    .setPosition(recorded.position())
                    .setFrameChecksum(recorded.frameChecksum()));
    ReadReply reply =
        getResult(
            startCall(
                Kind.SMALL,
                READ_TIMEOUT,
                stub -> stub.read(request.setMinPosition(getReadPosition()).build())));
    return new LogHead(reply.getLogId(), reply.getPosition(), reply.getFrameChecksum());
  }

  /**
   * Lists the states with open work in the logical {@code partitions}, ordered by partition and
   * then by name. {@code after} is the last domain of the previous page.
   */
  public CompletableFuture<Result> listOpenWork(
      long minPosition, Collection<Integer> partitions, @Nullable DnsName after, int maxCount) {
    ListOpenWorkRequest.Builder request =
        ListOpenWorkRequest.newBuilder()
            .setMinPosition(minPosition)
            .addAllPartitions(partitions)
            .setMaxCount(maxCount);
    if (after != null) {
      request.setAfterDomain(StoreCodec.encodeDomain(after));
    }
    return startCall(Kind.BULK, READ_TIMEOUT, stub -> stub.listOpenWork(request.build()))
        .thenApply(StoreClient::decodeResult);
  }

  /** Lists the states of all domains. {@code after} is the last domain of the previous page. */
  public List<DomainState> listStates(long minPosition, @Nullable DnsName after, int maxCount) {
    ListStatesRequest.Builder request =
        ListStatesRequest.newBuilder().setMinPosition(minPosition).setMaxCount(maxCount);
    if (after != null) {
      request.setAfterDomain(StoreCodec.encodeDomain(after));
    }
    CompletableFuture<ReadReply> reply =
        startCall(Kind.BULK, READ_TIMEOUT, stub -> stub.listStates(request.build()));
    return decodeResult(getResult(reply)).states();
  }

  /** A build, and the times of its last batch on the builder and on one root, if recorded. */
  public record TimedBuild(
      BuildRecord build, @Nullable Instant builtAt, @Nullable Instant appliedAt) {}

  /** Lists a zone's retained builds, newest first. */
  public CompletableFuture<List<TimedBuild>> listBuilds(
      long minPosition, long zoneId, int maxCount) {
    ListBuildsRequest request =
        ListBuildsRequest.newBuilder()
            .setMinPosition(minPosition)
            .setZoneId(zoneId)
            .setMaxCount(maxCount)
            .build();
    return FailoverCall.startCall(
            monitor, Kind.SMALL, READ_TIMEOUT, stub -> stub.listBuilds(request))
        .thenApply(
            reply -> reply.getBuildsList().stream().map(StoreClient::decodeTimedBuild).toList());
  }

  private static TimedBuild decodeTimedBuild(Build build) {
    return new TimedBuild(
        StoreCodec.decodeBuild(build),
        decodeTime(build.getBuiltAtMillis()),
        decodeTime(build.getAppliedAtMillis()));
  }

  private static @Nullable Instant decodeTime(long epochMillis) {
    return epochMillis == 0 ? null : Instant.ofEpochMilli(epochMillis);
  }

  /**
   * Returns the state of {@code domain}, as the only state of the result, once a root has applied
   * {@code version} or after {@code timeout}. The result's position is that of the domain's last
   * accepted batch.
   */
  public CompletableFuture<Result> awaitVersion(DnsName domain, long version, Duration timeout) {
    return awaitState(createVersionRequest(domain, version).build(), timeout);
  }

  /**
   * Like {@link #awaitVersion}, but also waits until the domain has a batch after {@code
   * knownPosition}. It may return earlier.
   */
  public CompletableFuture<Result> awaitNextBatch(
      DnsName domain, long version, long knownPosition, Duration timeout) {
    return awaitState(
        createVersionRequest(domain, version).setKnownPosition(knownPosition).build(), timeout);
  }

  private static AwaitVersionRequest.Builder createVersionRequest(DnsName domain, long version) {
    return AwaitVersionRequest.newBuilder()
        .setDomain(StoreCodec.encodeDomain(domain))
        .setVersion(version);
  }

  private CompletableFuture<Result> awaitState(AwaitVersionRequest request, Duration timeout) {
    Deadline deadline = Deadline.after(timeout.toNanos(), TimeUnit.NANOSECONDS);
    return startCall(
            Kind.SMALL,
            timeout.plus(READ_TIMEOUT),
            stub ->
                stub.awaitVersion(
                    request.toBuilder()
                        .setTimeoutMillis(
                            Math.clamp(
                                deadline.timeRemaining(TimeUnit.MILLISECONDS),
                                0,
                                Integer.MAX_VALUE))
                        .build()))
        .thenApply(StoreClient::decodeResult);
  }

  /**
   * Completes once every reachable node serves {@code position} for every domain, or after {@code
   * timeout}.
   */
  public CompletableFuture<SyncStatus> awaitPosition(long position, Duration timeout) {
    return monitor.awaitPosition(null, position, timeout);
  }

  /** Like {@link #awaitPosition(long, Duration)}, but other domains' images may be missing. */
  public CompletableFuture<SyncStatus> awaitPosition(
      DnsName domain, long position, Duration timeout) {
    return monitor.awaitPosition(StoreCodec.encodeDomain(domain), position, timeout);
  }

  /**
   * Returns, without I/O, which nodes have the file of {@code pointer}, whose batch was accepted at
   * or before {@code position}. While it is polled, the result is about one heartbeat old for each
   * level of the tree.
   */
  public ImageAvailability getAvailability(ImagePointer pointer, long position) {
    monitor.requestAllSites();
    return monitor.getImageReports().getAvailability(pointer, position);
  }

  /**
   * Lists, without I/O, live pointers whose file no serving node has. If there are many, it lists
   * the others once these are replaced.
   */
  public List<ImagePointer> listLostImages() {
    return monitor.getImageReports().listLostImages();
  }

  /** Returns the highest position that a root has reported, without I/O. */
  public long getHeadPosition() {
    return monitor.getHeadPosition();
  }

  /**
   * Returns the highest known log id, without I/O. No later read is from a previous log, and
   * positions that a caller has kept are void once it rises.
   */
  public long getLogId() {
    return Math.max(monitor.getLogId(), requireNonNull(lastRead.get()).getLogId());
  }

  /** Returns the highest position of the log {@link #getLogId} in a read or a verdict. */
  public long getReadPosition() {
    AppliedPosition read = requireNonNull(lastRead.get());
    return read.getLogId() < monitor.getLogId() ? 0 : read.getPosition();
  }

  /**
   * Tells each root that the logical {@code partitions} have been audited and repaired since {@code
   * start}. A failure is ignored: the next audit is reported too.
   */
  public void reportAudit(LogHead start, Collection<Integer> partitions) {
    AuditReport report =
        AuditReport.newBuilder()
            .setLogId(start.logId())
            .setStartPosition(start.position())
            .addAllPartitions(partitions)
            .build();
    monitor.reportAudit(report, READ_TIMEOUT);
  }

  /** Makes reads prefer each root in turn. They still leave a root that is busier or unhealthy. */
  public void rotateRoot() {
    monitor.getSelector().rotateRoot();
  }

  /** Returns the last reported status of every known node, without I/O. */
  public List<Site> listSites() {
    return monitor.listSites();
  }

  /** Also lists each configured root that no report names, as unreachable and by its address. */
  public List<Site> listSitesAndSilentRoots() {
    return monitor.listSitesAndSilentRoots();
  }

  /** Returns whether {@code site} is one of the nodes that this client was created with. */
  public boolean isConfiguredRoot(Site site) {
    return monitor.isConfiguredRoot(site);
  }

  /** Removes an unreachable site from {@link #listSites} of every client, until it connects. */
  public void forgetSite(String name) {
    monitor.forgetSite(name, READ_TIMEOUT);
  }

  /** Drains or undrains {@code site} at its store address, and throws unless it confirms that. */
  public void setDrained(Site site, boolean isDrained, List<Token> drainTokens) {
    HostAndPort address = HostAndPort.fromString(site.getAddress());
    List<String> proofs =
        drainTokens.stream()
            .map(token -> DrainProof.computeProof(token, address, isDrained).value())
            .toList();
    ManagedChannel channel = monitor.getTransport().openChannel(address);
    try {
      var _ =
          DrainGrpc.newBlockingStub(channel)
              .withDeadlineAfter(READ_TIMEOUT)
              .setDrained(
                  DrainRequest.newBuilder()
                      .setName(site.getName())
                      .setIsDrained(isDrained)
                      .addAllProofs(proofs)
                      .build());
    } catch (StatusRuntimeException e) {
      throw new StoreUnavailableException(
          "Edge node name=%s at address=%s did not confirm drained=%b (%s). On its host, %s the file 'drained' in its data directory"
              .formatted(
                  site.getName(),
                  site.getAddress(),
                  isDrained,
                  e.getMessage(),
                  isDrained ? "create" : "delete"),
          e);
    } finally {
      channel.shutdownNow();
    }
  }

  /** Returns the last reported lag and compaction debt, without I/O. */
  public StoreLoad getLoad() {
    return monitor.getLoad();
  }

  private CompletableFuture<ReadReply> sendRead(Query query, Kind kind) {
    ReadRequest.Builder builder =
        ReadRequest.newBuilder()
            .setMinPosition(query.minPosition())
            .setMaxValueBytes(query.maxValueBytes())
            .setLimitsTombstones(query.limitsTombstones());
    query.domains().forEach(domain -> builder.addDomains(StoreCodec.encodeDomain(domain)));
    query.keys().forEach(key -> builder.addKeys(StoreCodec.encodeBytes(key)));
    for (RangeQuery range : query.ranges()) {
      builder.addRanges(
          ReadRequest.Range.newBuilder()
              .setFrom(StoreCodec.encodeBytes(range.range().from()))
              .setTo(StoreCodec.encodeBytes(range.range().to()))
              .setMaxKeys(range.maxKeys()));
    }
    ReadRequest request = builder.build();
    return startCall(
        query.ranges().isEmpty() ? kind : Kind.BULK, READ_TIMEOUT, stub -> stub.read(request));
  }

  private CompletableFuture<ReadReply> startCall(
      Kind kind, Duration timeout, Function<StoreFutureStub, ListenableFuture<ReadReply>> method) {
    return FailoverCall.startCall(
        monitor,
        kind,
        timeout,
        stub ->
            Futures.transform(
                method.apply(stub), this::acceptReply, MoreExecutors.directExecutor()));
  }

  /** Throws for a root that still follows a previous log, so that the call is repeated. */
  private ReadReply acceptReply(ReadReply reply) {
    if (!tryRecordApplied(
        AppliedPosition.newBuilder()
            .setLogId(reply.getLogId())
            .setPosition(reply.getPosition())
            .build())) {
      throw Status.UNAVAILABLE
          .withDescription(
              "logId=%d is below the known logId=%d".formatted(reply.getLogId(), getLogId()))
          .asRuntimeException();
    }
    return reply;
  }

  /** Raises {@link #getReadPosition}, or returns false if {@code applied} is of a previous log. */
  private boolean tryRecordApplied(AppliedPosition applied) {
    if (applied.getLogId() < getLogId()) {
      return false;
    }
    lastRead.accumulateAndGet(applied, BinaryOperator.maxBy(LogIdentity.POSITION_ORDER));
    return true;
  }

  private static Result decodeResult(ReadReply reply) {
    Map<Bytes, Bytes> values = HashMap.newHashMap(reply.getValues().getKeysCount());
    decodeEntries(reply.getValues()).forEach(entry -> values.put(entry.key(), entry.value()));
    return new Result(
        reply.getPosition(),
        reply.getStatesList().stream().map(StoreCodec::decodeState).toList(),
        values,
        reply.getPagesList().stream()
            .map(page -> new Page(decodeEntries(page), StoreCodec.decodeBytes(page.getNext())))
            .toList());
  }

  private static List<KeyValue> decodeEntries(ReadReply.Entries entries) {
    List<KeyValue> decoded = new ArrayList<>(entries.getKeysCount());
    for (int i = 0; i < entries.getKeysCount(); i++) {
      decoded.add(
          new KeyValue(
              StoreCodec.decodeBytes(entries.getKeys(i)),
              StoreCodec.decodeBytes(entries.getValues(i))));
    }
    return decoded;
  }

  private static <T> T getResult(CompletableFuture<T> future) {
    try {
      return future.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new StoreUnavailableException("Interrupted while reading the edge store", e);
    } catch (ExecutionException e) {
      Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
      throw new StoreUnavailableException("Cannot read the edge store", e);
    }
  }

  @Override
  public void close() {
    monitor.close();
  }
}
