package io.sablewire.edge.transfer;

import static io.sablewire.edge.transfer.TransferNode.waitUntil;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.sablewire.core.keys.ImagePointer;
import io.sablewire.core.model.DnsName;
import io.sablewire.store.format.FileIds;
import io.sablewire.store.image.ImageManifest;
import io.sablewire.store.proto.TransferRpc.ExchangeReply;
import io.sablewire.store.proto.TransferRpc.PatchReply;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Downloads between nodes on loopback sockets, with faulty peers. */
@Timeout(120)
final class ImageDistributionTest {
  private static final long FULL_RATE = 200 << 20;

  /** A download at this rate lasts long enough for all peers to take part. */
  private static final long LOW_RATE = 4 << 20;

  private static final TestImage IMAGE = TestImage.create(32);

  /** A third of 1% of the names each are changed, deleted and added. */
  private static final TestImage BASE =
      TestImage.create(32, index -> index % 300 == 7 ? TestImage.ABSENT : 0);

  private static final TestImage EDITED =
      TestImage.create(
          32, index -> index % 300 == 107 ? TestImage.ABSENT : index % 300 == 207 ? 1 : 0);

  @TempDir Path directory;
  private final List<TransferNode> nodes = new ArrayList<>();

  @AfterEach
  void stopNodes() {
    nodes.forEach(TransferNode::close);
  }

  @Test
  void passesAnImageAlongAChainWhileItsNodesStillDownload() throws Exception {
    TransferNode root = startRoot(IMAGE, FULL_RATE);
    root.replyFilter = withholdSlicesAfter(IMAGE.getSizeBytes() / 2);
    TransferNode relay = startRelay(root, FULL_RATE);
    TransferNode leaf = startRelay(relay, FULL_RATE);
    relay.announceImage(IMAGE);
    leaf.announceImage(IMAGE);

    waitUntil(() -> leaf.getReceivedBytes() > IMAGE.getSizeBytes() / 4);
    assertThat(relay.images.hasFile(IMAGE.file())).isFalse();
    waitUntil(() -> relay.images.getProgress(IMAGE.file()) > 0.2);
    assertThat(relay.images.getProgress(IMAGE.file())).isLessThan(0.6);
    root.replyFilter = Optional::of;

    leaf.waitForImage(IMAGE);
    relay.waitForImage(IMAGE);
    assertThat(leaf.listWorkFiles()).isEmpty();
  }

  @Test
  void spreadsTheUploadsOverTheChildrenOfOneRoot() throws Exception {
    TestImage image = TestImage.create(96);
    TransferNode root = startRoot(image, LOW_RATE);
    List<TransferNode> relays = new ArrayList<>();
    for (int index = 0; index < 12; index++) {
      relays.add(startRelay(root, LOW_RATE));
    }
    relays.forEach(relay -> relay.announceImage(image));

    for (TransferNode relay : relays) {
      relay.waitForImage(image);
    }

    assertThat(nodes)
        .allSatisfy(node -> assertThat(node.getSentBytes()).isLessThan(3 * image.getSizeBytes()));
  }

  @Test
  void replacesAChunkThatIsCorruptOnTheParentsDisk() throws Exception {
    TransferNode root = startRoot(IMAGE, LOW_RATE);
    TransferNode parent = startRelay(root, FULL_RATE);
    parent.installImage(IMAGE);
    try (RandomAccessFile file =
        new RandomAccessFile(requireNonNull(parent.images.findFile(IMAGE.file())).toFile(), "rw")) {
      for (int index = 0; index < 32; index += 2) {
        file.seek(ImageManifest.getChunkOffset(index) + 100);
        file.writeLong(0);
      }
    }
    TransferNode child = startRelay(parent, FULL_RATE);

    child.announceImage(IMAGE);

    child.waitForImage(IMAGE);
    assertThat(child.getReceivedBytes()).isGreaterThan(IMAGE.getSizeBytes());
  }

  @Test
  void leavesAPeerThatSendsOnlyWrongBytes() throws Exception {
    TransferNode child =
        fetchBelowFaultyParent(
            mapSlices(
                reply ->
                    reply.toBuilder()
                        .setSlice(ByteString.copyFrom(new byte[reply.getSlice().size()]))
                        .build()));

    assertThat(child.getReceivedBytes()).isLessThan(IMAGE.getSizeBytes() * 5 / 4);
  }

  @Test
  void leavesAPeerThatSendsSlicesOfAnotherLength() throws Exception {
    fetchBelowFaultyParent(
        mapSlices(reply -> reply.toBuilder().setSlice(reply.getSlice().substring(1)).build()));
  }

  @Test
  void leavesAPeerThatAnnouncesAChunkOutsideTheFile() throws Exception {
    fetchBelowFaultyParent(mapSlices(reply -> reply.toBuilder().addNewChunks(-1).build()));
  }

  @Test
  void asksAnotherPeerForTheChunksOfOneThatHasStalled() throws Exception {
    fetchBelowFaultyParent(withholdSlicesAfter(ImageManifest.CHUNK_BYTES));
  }

  @Test
  void takesMostChunksFromAnotherPeerThanASlowParent() throws Exception {
    TransferNode root = startRoot(IMAGE, FULL_RATE);
    TransferNode parent = startRelay(root, 20 << 10);
    parent.installImage(IMAGE);
    TransferNode child = startRelay(parent, FULL_RATE);

    child.announceImage(IMAGE);

    child.waitForImage(IMAGE);
    assertThat(root.getSentBytes()).isGreaterThan(IMAGE.getSizeBytes() * 3 / 4);
  }

  @Test
  void findsASmallImageThatTheParentLacks() throws Exception {
    TestImage empty = TestImage.create(0);
    TransferNode child = startRelay(startRelay(startRoot(empty, FULL_RATE), FULL_RATE), FULL_RATE);

    child.announceImage(empty);

    child.waitForImage(empty);
  }

  @Test
  void continuesFromAnotherRootWhenItsRootDies() throws Exception {
    TransferNode first = startRoot(IMAGE, FULL_RATE);
    first.replyFilter = withholdSlicesAfter(IMAGE.getSizeBytes() / 2);
    TransferNode relay = startRelay(first, FULL_RATE);
    relay.announceImage(IMAGE);
    waitUntil(() -> relay.getReceivedBytes() > IMAGE.getSizeBytes() / 3);

    first.close();
    TransferNode second = startRoot(IMAGE, FULL_RATE);
    relay.upstreamAddresses.set(0, second.getAddress());

    relay.waitForImage(IMAGE);
    assertThat(second.getSentBytes()).isLessThan(IMAGE.getSizeBytes() * 3 / 4);
  }

  @Test
  void resumesAfterARestartAndFetchesADamagedChunkAgain() throws Exception {
    TransferNode root = startRoot(IMAGE, FULL_RATE);
    root.replyFilter = withholdSlicesAfter(IMAGE.getSizeBytes() * 3 / 4);
    TransferNode relay = startRelay(root, FULL_RATE);
    relay.announceImage(IMAGE);
    waitUntil(() -> relay.getReceivedBytes() > IMAGE.getSizeBytes() * 2 / 3);
    relay.close();
    Path partialPath = relay.listWorkFiles().getFirst();
    byte[] content = Files.readAllBytes(partialPath);
    int chunkIndex = 0;
    while (content[chunkIndex * ImageManifest.CHUNK_BYTES + 30] == 0) {
      chunkIndex++;
    }
    content[chunkIndex * ImageManifest.CHUNK_BYTES + 30] = 0;
    Files.write(partialPath, content);
    root.replyFilter = Optional::of;

    TransferNode restarted = new TransferNode(relay.directory, false, FULL_RATE);
    nodes.add(restarted);
    restarted.upstreamAddresses.add(root.getAddress());
    restarted.announceImage(IMAGE);

    restarted.waitForImage(IMAGE);
    assertThat(restarted.getReceivedBytes()).isLessThan(IMAGE.getSizeBytes() / 2);
  }

  @Test
  void fetchesEveryImageOnAnEmptyRelayAlthoughSomeAreLost() throws Exception {
    TransferNode root = startRoot(IMAGE, FULL_RATE);
    TransferNode relay = startRelay(root, FULL_RATE);
    List<TestImage> images = new ArrayList<>();
    for (int count = 1; count <= 30; count++) {
      int revision = count;
      TestImage image = TestImage.create(1, index -> index < 10 ? revision : TestImage.ABSENT);
      if (count > 3) {
        root.installImage(image);
        images.add(image);
      }
      relay.pointers.add(
          new ImagePointer(DnsName.parse("zone.test"), count, 1, image.file(), true));
    }

    for (TestImage image : images) {
      relay.waitForImage(image);
    }
    assertThat(relay.listMissingImages()).hasSize(3);
  }

  @Test
  void downloadsNothingWhileTheDiskIsFull() throws Exception {
    TransferNode relay = startRelay(startRoot(IMAGE, FULL_RATE), FULL_RATE);
    relay.isDiskFull = true;

    relay.announceImage(IMAGE);

    waitUntil(() -> relay.refusedWriteCount.get() >= 2 && relay.listWorkFiles().isEmpty());
    assertThat(relay.getReceivedBytes()).isZero();
    relay.isDiskFull = false;
    relay.waitForImage(IMAGE);
  }

  @Test
  void deletesThePartialFileOfAnImageThatWasDiscarded() throws Exception {
    TransferNode root = startRoot(IMAGE, FULL_RATE);
    root.replyFilter = withholdSlicesAfter(IMAGE.getSizeBytes() / 2);
    TransferNode relay = startRelay(root, FULL_RATE);
    relay.announceImage(IMAGE);
    waitUntil(() -> relay.getReceivedBytes() > IMAGE.getSizeBytes() / 4);
    assertThat(relay.listWorkFiles()).hasSize(1);

    relay.installImage(BASE);
    relay.pointers.removeFirst();

    waitUntil(() -> relay.listWorkFiles().isEmpty());
    assertThat(relay.images.hasFile(IMAGE.file())).isFalse();
  }

  @Test
  void reportsAnImageAsMissingWhenAPeerRequestsItsDeletedFile() throws Exception {
    TransferNode root = startRoot(IMAGE, FULL_RATE);
    root.startScrub();
    Files.delete(root.images.findFile(IMAGE.file()));

    startRelay(root, FULL_RATE).announceImage(IMAGE);

    waitUntil(() -> !root.images.hasFile(IMAGE.file()));
    assertThat(root.listMissingImages()).containsExactly(IMAGE.createPointer(true));
  }

  @Test
  void sendsOnlyAPatchWhenFewNamesDiffer() throws Exception {
    TransferNode root = startRoot(BASE, FULL_RATE);
    TransferNode relay = startRelay(root, FULL_RATE);
    TransferNode leaf = startRelay(relay, FULL_RATE);
    TransferNode emptyLeaf = startRelay(relay, FULL_RATE);
    root.installImage(EDITED);
    relay.installImage(BASE);
    leaf.installImage(BASE);

    List.of(leaf, emptyLeaf, relay).forEach(node -> node.announceImage(EDITED));

    for (TransferNode node : List.of(relay, leaf)) {
      node.waitForImage(EDITED);
      assertThat(node.getReceivedBytes()).isBetween(1L, EDITED.getSizeBytes() / 50);
    }
    emptyLeaf.waitForImage(EDITED);
  }

  @Test
  void sendsTheWholeImageWhenEveryNameDiffers() throws Exception {
    TestImage rewritten = TestImage.create(32, _ -> 1);
    TransferNode root = startRoot(BASE, FULL_RATE);
    TransferNode relay = startRelay(root, FULL_RATE);
    root.installImage(rewritten);
    relay.installImage(BASE);

    relay.announceImage(rewritten);

    relay.waitForImage(rewritten);
    assertThat(relay.getReceivedBytes()).isEqualTo(rewritten.getSizeBytes());
    assertThat(root.listWorkFiles()).isEmpty();
  }

  @Test
  void downloadsTheWholeImageAfterAWrongPatch() throws Exception {
    TestImage wrongPatch = TestImage.create(1);
    TransferNode root = startRoot(wrongPatch, FULL_RATE);
    PatchReply wrongReply =
        PatchReply.newBuilder().setPatch(FileIds.encode(wrongPatch.file())).build();
    root.replyFilter = reply -> Optional.of(reply instanceof PatchReply ? wrongReply : reply);
    TransferNode relay = startRelay(root, FULL_RATE);
    root.installImage(EDITED);
    relay.installImage(BASE);

    relay.announceImage(EDITED);

    relay.waitForImage(EDITED);
    assertThat(relay.getReceivedBytes())
        .isEqualTo(wrongPatch.getSizeBytes() + EDITED.getSizeBytes());
  }

  /** Returns the child, once it has the image although {@code fault} has changed a reply. */
  private TransferNode fetchBelowFaultyParent(Function<Message, Optional<Message>> fault)
      throws Exception {
    TransferNode parent = startRelay(startRoot(IMAGE, FULL_RATE), FULL_RATE);
    parent.installImage(IMAGE);
    AtomicInteger faultCount = new AtomicInteger();
    parent.replyFilter =
        reply -> {
          Optional<Message> result = fault.apply(reply);
          faultCount.addAndGet(result.equals(Optional.of(reply)) ? 0 : 1);
          return result;
        };
    nodes.getFirst().replyFilter = reply -> Optional.of(reply).filter(_ -> faultCount.get() > 0);
    TransferNode child = startRelay(parent, FULL_RATE);
    child.announceImage(IMAGE);
    child.waitForImage(IMAGE);
    return child;
  }

  private static Function<Message, Optional<Message>> mapSlices(
      UnaryOperator<ExchangeReply> fault) {
    return message ->
        Optional.of(
            message instanceof ExchangeReply reply && !reply.getSlice().isEmpty()
                ? fault.apply(reply)
                : message);
  }

  private static Function<Message, Optional<Message>> withholdSlicesAfter(long byteCount) {
    AtomicLong sentBytes = new AtomicLong();
    return message ->
        message instanceof ExchangeReply reply
                && reply.hasSlice()
                && sentBytes.addAndGet(reply.getSlice().size()) > byteCount
            ? Optional.empty()
            : Optional.of(message);
  }

  private TransferNode startRoot(TestImage image, long bytesPerSecond) throws IOException {
    TransferNode root = startNode(true, bytesPerSecond);
    root.installImage(image);
    return root;
  }

  private TransferNode startRelay(TransferNode parent, long bytesPerSecond) throws IOException {
    TransferNode relay = startNode(false, bytesPerSecond);
    relay.upstreamAddresses.add(parent.getAddress());
    relay.peerAddresses.add(parent.getAddress());
    parent.peerAddresses.add(relay.getAddress());
    return relay;
  }

  private TransferNode startNode(boolean isRoot, long bytesPerSecond) throws IOException {
    nodes.add(new TransferNode(directory.resolve("node-" + nodes.size()), isRoot, bytesPerSecond));
    return nodes.getLast();
  }
}
