package io.sablewire.edge.transfer;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.io.MoreFiles;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.Message;
import io.grpc.BindableService;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.sablewire.core.keys.ImageFile;
import io.sablewire.core.keys.ImagePointer;
import io.sablewire.edge.replica.EdgeStore;
import io.sablewire.edge.replica.ImageDirectory;
import io.sablewire.edge.replica.ImageMaintenance;
import io.sablewire.edge.replica.RocksSettings;
import io.sablewire.runtime.Node;
import io.sablewire.runtime.Token;
import io.sablewire.store.StoreTransport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The transfers of one edge node on a loopback port, with a scripted replica and tree. */
final class TransferNode implements Topology, ImageDemand, ServerInterceptor, AutoCloseable {
  static final StoreTransport TRANSPORT = new StoreTransport(Token.generate(), null);
  static final Token APPEND_TOKEN = Token.generate();

  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(60);
  private static final RocksSettings SETTINGS = new RocksSettings(8 << 20, 1 << 20, false);

  final Path directory;
  final EdgeStore store;
  final ImageDirectory images;
  final CheckpointInstaller installer;
  final List<ImagePointer> pointers = new CopyOnWriteArrayList<>();
  final List<HostAndPort> upstreamAddresses = new CopyOnWriteArrayList<>();
  final List<HostAndPort> peerAddresses = new CopyOnWriteArrayList<>();
  final AtomicInteger refusedWriteCount = new AtomicInteger();
  volatile boolean isDiskFull;

  /** Replaces each reply, or withholds it. */
  volatile Function<Message, Optional<Message>> replyFilter = Optional::of;

  private final boolean isRoot;
  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final Server server;
  private final HostAndPort address;
  private final List<Thread> threads = new ArrayList<>();

  TransferNode(Path directory, boolean isRoot, long bytesPerSecond, BindableService... services)
      throws IOException {
    this.directory = directory;
    this.isRoot = isRoot;
    store = new EdgeStore(directory.resolve("replica"), SETTINGS);
    images = store.getImages();
    FileTransfers transfers =
        new FileTransfers(
            store,
            this,
            this,
            TRANSPORT,
            new FileTransfers.Limits(directory, this::checkSpace, bytesPerSecond, () -> false),
            registry);
    installer = transfers.getCheckpointInstaller();
    List<BindableService> allServices = new ArrayList<>(Arrays.asList(services));
    allServices.add(() -> ServerInterceptors.intercept(transfers, this));
    allServices.add(transfers.createUploadService(APPEND_TOKEN));
    server =
        TRANSPORT.startServer(HostAndPort.fromParts("127.0.0.1", 0), Optional.empty(), allServices);
    address = HostAndPort.fromParts("127.0.0.1", server.getPort());
    threads.add(startThread(transfers::runSender));
    threads.add(startThread(transfers::runDownloads));
  }

  void startScrub() {
    threads.add(startThread(new ImageMaintenance(store, () -> false)::runScrub));
  }

  private static Thread startThread(Node.Task task) {
    return Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              try {
                task.run();
              } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
              } catch (Exception e) {
                throw new AssertionError(e);
              }
            });
  }

  private void checkSpace(long byteCount) throws IOException {
    if (isDiskFull) {
      refusedWriteCount.incrementAndGet();
      throw new DiskReserve.DiskFullException("The disk is too full for byteCount=" + byteCount);
    }
  }

  /** Gives the node {@code image}, as the live one of its zone. */
  void installImage(TestImage image) throws IOException {
    images.installFile(
        Files.write(directory.resolve("new"), image.content().array()), image.file());
    pointers.add(image.createPointer(true));
  }

  void announceImage(TestImage image) {
    pointers.add(image.createPointer(false));
  }

  /** Waits until the node has {@code image}, and compares every byte. */
  void waitForImage(TestImage image) throws IOException, InterruptedException {
    waitUntil(() -> images.hasFile(image.file()));
    byte[] content = Files.readAllBytes(requireNonNull(images.findFile(image.file())));
    assertThat(Arrays.mismatch(content, image.content().array())).isEqualTo(-1);
  }

  static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (!condition.getAsBoolean()) {
      assertThat(stopwatch.elapsed()).as("the wait for a condition").isLessThan(WAIT_TIMEOUT);
      Thread.sleep(5);
    }
  }

  List<Path> listWorkFiles() {
    try {
      return MoreFiles.listFiles(directory.resolve("image-downloads"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  long getReceivedBytes() {
    return readCounter("sablewire_edge_image_bytes_received");
  }

  long getSentBytes() {
    return readCounter("sablewire_edge_image_bytes_sent");
  }

  long readCounter(String name) {
    CounterSnapshot counter = (CounterSnapshot) registry.scrape(name::equals).get(0);
    return (long) counter.getDataPoints().getFirst().getValue();
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    return next.startCall(
        new SimpleForwardingServerCall<>(call) {
          @Override
          @SuppressWarnings("unchecked") // The filter keeps the type.
          public void sendMessage(R message) {
            replyFilter.apply((Message) message).ifPresent(reply -> super.sendMessage((R) reply));
          }
        },
        headers);
  }

  @Override
  public HostAndPort getAddress() {
    return address;
  }

  @Override
  public boolean isRoot() {
    return isRoot;
  }

  @Override
  public int getPathDelayMicros() {
    return 0;
  }

  @Override
  public Duration getFrameDelay() {
    return Duration.ZERO;
  }

  @Override
  public List<HostAndPort> listUpstreamAddresses() {
    return List.copyOf(upstreamAddresses);
  }

  @Override
  public List<HostAndPort> listPeerAddresses(int pathDelayMicros) {
    List<HostAndPort> addresses = new ArrayList<>(peerAddresses);
    Collections.shuffle(addresses);
    return addresses;
  }

  @Override
  public List<ImagePointer> listMissingImages() {
    return pointers.stream().filter(pointer -> !images.hasFile(pointer.file())).toList();
  }

  @Override
  public @Nullable ImageFile findPreviousFile(ImagePointer pointer) {
    return pointers.stream()
        .filter(other -> other.zoneId() == pointer.zoneId())
        .map(ImagePointer::file)
        .filter(images::hasFile)
        .findAny()
        .orElse(null);
  }

  @Override
  public boolean isCurrent() {
    return !pointers.isEmpty();
  }

  @Override
  public void close() {
    server.shutdownNow();
    threads.forEach(Thread::interrupt);
    threads.forEach(Uninterruptibles::joinUninterruptibly);
  }
}
