package io.sablewire.edge.transfer;

import static io.sablewire.edge.transfer.TransferNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.grpc.stub.StreamObserver;
import io.sablewire.core.build.MissingImageException;
import io.sablewire.core.build.StoreReader;
import io.sablewire.edge.rpc.Calls;
import io.sablewire.edge.rpc.ServerStream;
import io.sablewire.runtime.Token;
import io.sablewire.store.ImageUpload;
import io.sablewire.store.ImageUploader;
import io.sablewire.store.StoreClient;
import io.sablewire.store.StoreUnavailableException;
import io.sablewire.store.image.ImageManifest;
import io.sablewire.store.proto.StoreGrpc.StoreImplBase;
import io.sablewire.store.proto.StoreRpc.ReadReply;
import io.sablewire.store.proto.StoreRpc.ReadRequest;
import io.sablewire.store.proto.StoreRpc.Report;
import io.sablewire.store.proto.StoreRpc.Site;
import io.sablewire.store.proto.StoreRpc.WatchRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A builder's uploads and reads, against two roots on loopback sockets. */
@Timeout(120)
final class ImageUploadTest {
  private static final TestImage IMAGE = TestImage.create(32);
  private static final StoreReader.Query QUERY = StoreReader.Query.ofDomains(0, List.of());

  private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
  private final List<TransferNode> roots = new ArrayList<>();
  private final List<FakeStore> stores = List.of(new FakeStore("root-1"), new FakeStore("root-2"));
  private StoreClient client;
  private ImageUploader uploader;

  private final class FakeStore extends StoreImplBase {
    final AtomicInteger readCount = new AtomicInteger();
    final Report report;
    volatile boolean lacksImage;

    FakeStore(String name) {
      Site.Builder site = Site.newBuilder().setName(name).setIsReachable(true).setIsServing(true);
      report = Report.newBuilder().setServingCount(1).addSites(site).build();
    }

    @Override
    public void read(ReadRequest request, StreamObserver<ReadReply> responses) {
      readCount.incrementAndGet();
      Calls.sendReply(
          responses,
          () ->
              lacksImage
                  ? CompletableFuture.failedFuture(new MissingImageException("domain=giant.test"))
                  : CompletableFuture.completedFuture(
                      ReadReply.newBuilder().setPosition(7).build()));
    }

    @Override
    public StreamObserver<WatchRequest> watch(StreamObserver<Report> responses) {
      ServerStream<Report> stream = new ServerStream<>(responses);
      var _ =
          executor.scheduleWithFixedDelay(
              () -> stream.offerMessage(report), 0, 20, TimeUnit.MILLISECONDS);
      return new StreamObserver<>() {
        @Override
        public void onNext(WatchRequest request) {}

        @Override
        public void onError(Throwable error) {}

        @Override
        public void onCompleted() {}
      };
    }
  }

  @BeforeEach
  void startRoots(@TempDir Path directory) throws IOException, InterruptedException {
    for (FakeStore store : stores) {
      roots.add(new TransferNode(directory.resolve("root-" + roots.size()), true, 1 << 20, store));
    }
    client =
        new StoreClient(Lists.transform(roots, TransferNode::getAddress), TransferNode.TRANSPORT);
    uploader = client.createUploader(TransferNode.APPEND_TOKEN);
    waitUntil(() -> client.awaitPosition(0, Duration.ZERO).join().inSyncCount() == 2);
  }

  @AfterEach
  void stopRoots() {
    client.close();
    executor.shutdownNow();
    roots.forEach(TransferNode::close);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 32})
  void storesTheFileOnOneRootBeforeTheCommitReturns(int chunkCount) throws Exception {
    TestImage image = TestImage.create(chunkCount);

    uploadImage(image);

    List<TransferNode> holders = listHolders(image);
    assertThat(holders).hasSize(1);
    holders.getFirst().waitForImage(image);
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, -2000, 5, 3 * ImageManifest.CHUNK_BYTES})
  void refusesBytesThatDoNotMatchTheHash(int offsetFromStartOrEnd) throws IOException {
    byte[] content = IMAGE.content().array().clone();
    content[Math.floorMod(offsetFromStartOrEnd, content.length)] ^= 1;
    try (ImageUpload upload = uploader.startUpload()) {
      upload.write(content);

      assertThatThrownBy(() -> upload.commit(IMAGE.file()))
          .isInstanceOf(StoreUnavailableException.class)
          .hasMessageContaining("match hash=");
    }
    assertThat(listHolders(IMAGE)).isEmpty();
    assertThat(roots).allSatisfy(root -> assertThat(root.listWorkFiles()).isEmpty());
  }

  @Test
  void discardsAnUploadThatIsClosedWithoutACommit() throws Exception {
    TransferNode receiver;
    try (ImageUpload upload = uploader.startUpload()) {
      upload.write(IMAGE.content().array());
      receiver = findReceiver();
    }

    waitUntil(() -> receiver.listWorkFiles().isEmpty());
    assertThat(listHolders(IMAGE)).isEmpty();
  }

  @Test
  void failsWhenTheRootDiesAndThenUsesTheOtherRoot() throws IOException {
    try (ImageUpload upload = uploader.startUpload()) {
      upload.write(IMAGE.content().array(), 0, 1 << 20);
      findReceiver().close();

      assertThatThrownBy(() -> upload.commit(IMAGE.file()))
          .isInstanceOf(StoreUnavailableException.class);
    }

    uploadImage(IMAGE);
    assertThat(listHolders(IMAGE)).hasSize(1);
  }

  @Test
  void skipsARootWithAFullDiskAndNamesTheCauseIfAllAreFull() throws IOException {
    for (TransferNode root : roots) {
      roots.forEach(other -> other.isDiskFull = !other.equals(root));
      uploadImage(IMAGE);
      assertThat(root.images.hasFile(IMAGE.file())).isTrue();
    }

    roots.forEach(root -> root.isDiskFull = true);
    assertThatThrownBy(uploader::startUpload).hasMessageContaining("The disk is too full");
  }

  @Test
  void refusesAnUploadWithoutTheAppendToken() {
    assertThatThrownBy(client.createUploader(null)::startUpload)
        .hasMessageContaining("--append-token-file");
    assertThatThrownBy(client.createUploader(Token.generate())::startUpload)
        .hasMessageContaining("--append-token-file");
  }

  @Test
  void readsFromTheRootThatHasTheImageAndFailsIfNoneHas() {
    for (FakeStore holder : stores) {
      stores.forEach(store -> store.lacksImage = !store.equals(holder));
      assertThat(client.read(QUERY).position()).isEqualTo(7);
    }

    stores.forEach(store -> store.lacksImage = true);
    stores.forEach(store -> store.readCount.set(0));
    assertThatThrownBy(() -> client.read(QUERY))
        .isInstanceOf(MissingImageException.class)
        .hasMessageContaining("domain=giant.test");
    assertThat(stores).allSatisfy(store -> assertThat(store.readCount).hasPositiveValue());
  }

  private void uploadImage(TestImage image) throws IOException {
    try (ImageUpload upload = uploader.startUpload()) {
      upload.write(image.content().array());
      upload.commit(image.file());
    }
  }

  private TransferNode findReceiver() {
    return roots.stream().filter(root -> !root.listWorkFiles().isEmpty()).findAny().orElseThrow();
  }

  private List<TransferNode> listHolders(TestImage image) {
    return roots.stream().filter(root -> root.images.hasFile(image.file())).toList();
  }
}
