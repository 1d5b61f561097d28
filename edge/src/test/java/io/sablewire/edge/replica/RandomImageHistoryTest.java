package io.sablewire.edge.replica;

import static io.sablewire.edge.replica.ImageFixture.OWNER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sablewire.core.build.MissingImageException;
import io.sablewire.core.keys.DomainValue;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.ImageFile;
import io.sablewire.core.keys.ImagePointer;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.edge.dns.DnsSnapshot;
import io.sablewire.edge.dns.ModelZone;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.xbill.DNS.Type;

/**
 * Imports, edits, late and damaged files, changes of owner and restarts, in random order. After
 * each step, all answers are of the one version that a model of the pins selects.
 */
final class RandomImageHistoryTest {
  private static final List<String> NAMES =
      List.of(
          "* *.b a.*.c a.* a a.a b !.b x.b y.x.b z.b c x.c f.e g.e *.g.e a.b.c.d.g.e b.b.c.d.g.e z"
              .split(" ", -1));
  private static final List<String> QUERY_NAMES =
      NAMES.stream()
          .flatMap(name -> Stream.of(name, "q." + name, name.replaceFirst("^[^.]*\\.", "")))
          .distinct()
          .toList();

  /** The domain in one snapshot. {@code file} is null for plain keys. */
  private record Version(
      long number, long position, ModelZone zone, ImageFile file, DomainValue owner) {}

  private final List<ImageFile> files = new ArrayList<>();
  private Random random;
  private ImageFixture node;
  private DomainValue owner = OWNER;
  private Version newest;
  private Version pinned;
  private long lastAnsweredNumber;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("zones.seeds", 20));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void answersFromOneVersionThatNeverMovesBack(int seed, @TempDir Path directory)
      throws IOException {
    random = new Random(seed);
    try (ImageFixture fixture = new ImageFixture(directory)) {
      node = fixture;
      node.appliesAtOnce = false;
      recordCommit();
      for (int step = 0; step < 200; step++) {
        runStep();
        if (pinned != null && (hasImage(newest) || !hasImage(pinned))) {
          pinned = null;
        }
        checkStatus();
        checkAnswers();
        checkStoreReads();
      }
    }
  }

  private void runStep() throws IOException {
    List<ImagePointer> missing = node.store.getImageStatus().missingImages();
    switch (random.nextInt(30)) {
      case 0, 1, 2, 3, 4, 5 ->
          missing.stream()
              .skip(random.nextInt(2))
              .limit(1)
              .forEach(pointer -> node.installFile(pointer.file()));
      case 6 -> selectFile().forEach(node::installFile);
      case 7 -> {
        for (ImageFile file : selectFile().filter(node.store.getImages()::hasFile).toList()) {
          node.damageFile(file);
          node.store.getImages().requestScrub(file);
          node.maintenance.scrubFiles(System.nanoTime());
          assertThat(node.getPath(file)).doesNotExist();
        }
      }
      case 8, 9 -> {
        node.maintenance.cleanUp(System.nanoTime() + ImageDirectory.UPLOAD_RETENTION.toNanos());
        assertThat(node.store.getImageStatus().missingImages()).isEqualTo(missing);
        assertThat(pinned == null || hasImage(pinned)).isTrue();
      }
      case 10 -> {
        node.maintenance.cleanUp(System.nanoTime() + ImageTracker.PIN_TIMEOUT.toNanos());
        pinned = null;
      }
      case 11 -> replayLog();
      case 12, 13 -> {
        appendBatch();
        node.applyAheadOfCursor();
        recordCommit();
        node.applyFrames();
        recordCommit();
      }
      default -> {
        for (int count = random.nextInt(1, 4); count > 0; count--) {
          appendBatch();
        }
        node.applyFrames();
        recordCommit();
      }
    }
  }

  private Stream<ImageFile> selectFile() {
    return files.reversed().stream().skip(random.nextInt(3)).limit(1);
  }

  /** The node restarts from an old state, which it must not pin. */
  private void replayLog() {
    node.store.discardReplica();
    node.restartNode();
    int split = random.nextInt(1, node.frames.size());
    node.store.applyFrames(node.frames.subList(0, split), _ -> {});
    node.applyFrames();
    node.store.startServing();
    pinned = null;
  }

  private void appendBatch() {
    int choice = random.nextInt(40);
    if (choice == 0 || (choice < 20 && !OWNER.equals(owner))) {
      DomainValue suspended = new DomainValue(ImageFixture.ZONE_ID, true);
      owner = choice > 0 ? OWNER : random.nextBoolean() ? suspended : null;
      node.setOwner(owner);
    } else if (choice == 1) {
      node.writePlainZone(generateZone());
    } else if (choice < 4 || (choice < 20 && node.staged == null)) {
      files.add(node.stageImage(random.nextInt(8) == 0 ? node.zone : generateZone()));
    } else if (choice < 12) {
      node.switchToStagedImage();
    } else if (choice < 20) {
      node.editStagedZone(generateEdits(2));
    } else {
      node.editZone(generateEdits(random.nextInt(1, 6)));
    }
  }

  private ModelZone generateZone() {
    return ModelZone.parse(generateEdits(random.nextInt(25)));
  }

  private String generateEdits(int count) {
    return Stream.generate(this::generateEdit).limit(count).collect(Collectors.joining(" "));
  }

  private String generateEdit() {
    String name = NAMES.get(random.nextInt(NAMES.size()));
    String target = QUERY_NAMES.get(random.nextInt(QUERY_NAMES.size()));
    return switch (random.nextInt(20)) {
      case 0 -> name + ":NS:" + target;
      case 1 -> name + ":DNAME:" + target + ".d0";
      case 2, 3, 4 -> name + ":CNAME:" + target;
      case 5, 6 -> name + ":A:a" + node.version;
      case 7, 8, 9, 10, 11 -> name + ":TXT:t" + node.version;
      default -> name;
    };
  }

  /** Applies the rules for pins to the model. */
  private void recordCommit() {
    Version previous = newest;
    ImageFile file = node.live == null ? null : node.live.file();
    newest = new Version(node.version, node.store.getCursor().position(), node.zone, file, owner);
    if (hasImage(newest) || !OWNER.equals(owner) || !Objects.equals(previous.owner(), owner)) {
      pinned = null;
    } else if (pinned == null && hasImage(previous)) {
      pinned = previous;
    }
  }

  private boolean hasImage(Version version) {
    return version.file() == null || node.store.getImages().hasFile(version.file());
  }

  private void checkStatus() {
    ImageStatus status = node.store.getImageStatus();
    assertThat(status.missingImages())
        .isEqualTo(
            Stream.of(node.live, node.staged)
                .filter(
                    pointer -> pointer != null && !node.store.getImages().hasFile(pointer.file()))
                .toList());
    assertThat(status.incompleteDomains())
        .isEqualTo(
            hasImage(newest) || !OWNER.equals(owner)
                ? Map.of()
                : Map.of(
                    ModelZone.DOMAIN, pinned == null ? ImageStatus.NO_PIN : pinned.position()));
  }

  private void checkAnswers() {
    if (!OWNER.equals(owner) || (pinned == null && !hasImage(newest))) {
      String expected = owner == null ? "parent" : owner.isSuspended() ? "REFUSED" : "SERVFAIL";
      assertThat(QUERY_NAMES.stream().map(node::queryName)).containsOnly(expected);
      assertThat(node.queryName("@")).isEqualTo(expected);
      return;
    }
    Version version = pinned == null ? newest : pinned;
    assertThat(version.number()).isGreaterThanOrEqualTo(lastAnsweredNumber);
    lastAnsweredNumber = version.number();
    DnsSnapshot expected = version.zone().createSnapshot(version.number());
    try (DnsSnapshot actual = node.store.openBoundedSnapshot()) {
      for (String name : QUERY_NAMES) {
        assertThat(ModelZone.queryResponse(actual, name, Type.TXT))
            .as(() -> "name=%s version=%s".formatted(name, version))
            .isEqualTo(ModelZone.queryResponse(expected, name, Type.TXT));
      }
    }
  }

  /** Store reads never use a pin. */
  private void checkStoreReads() {
    if (!hasImage(newest)) {
      assertThatThrownBy(this::scanZoneInPages).isInstanceOf(MissingImageException.class);
    } else {
      assertThat(scanZoneInPages()).isEqualTo(node.zone.compileKeys(ImageFixture.ZONE_ID));
    }
  }

  private Map<Bytes, Bytes> scanZoneInPages() {
    Map<Bytes, Bytes> entries = new TreeMap<>();
    KeyRange range = EdgeKeys.getZoneRange(ImageFixture.ZONE_ID);
    try (ReplicaSnapshot snapshot = node.store.openSnapshot()) {
      for (Bytes from = range.from(); range.contains(from); ) {
        from =
            PageScan.scanPage(
                snapshot,
                new KeyRange(from, range.to()),
                (key, value) -> {
                  assertThat(entries.put(Bytes.wrap(key), Bytes.wrap(value))).isNull();
                  return random.nextInt(4) > 0;
                });
      }
    }
    return entries;
  }
}
