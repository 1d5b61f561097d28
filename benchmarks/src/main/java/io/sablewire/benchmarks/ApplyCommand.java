package io.sablewire.benchmarks;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.sun.management.OperatingSystemMXBean;
import io.sablewire.benchmarks.data.Dataset;
import io.sablewire.benchmarks.data.Randomness;
import io.sablewire.benchmarks.data.SeededZone;
import io.sablewire.core.keys.DomainValue;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.plan.ScopeKind;
import io.sablewire.core.store.BuildRecord;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.core.store.Mutation;
import io.sablewire.edge.replica.Directories;
import io.sablewire.edge.replica.EdgeStore;
import io.sablewire.edge.replica.RocksSettings;
import io.sablewire.runtime.UsageException;
import io.sablewire.store.format.Frames;
import io.sablewire.store.format.StoreCodec;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Times one edge store alone, which bounds the change rate that a site on this machine follows. */
@Command(
    name = "apply",
    description = "Applies edits of Zipf-distributed zones to one edge store as fast as it can.",
    mixinStandardHelpOptions = true)
final class ApplyCommand implements Callable<Integer> {
  private static final int SEED_FRAME_ZONES = 100;
  private static final int MAX_SEEDED_NAMES = 64;

  @Spec private CommandSpec spec;

  @Option(names = "--zones", description = "Default: ${DEFAULT-VALUE}.")
  private int zoneCount = 1_000_000;

  @Option(names = "--edits", description = "Each creates a name. Default: ${DEFAULT-VALUE}.")
  private int editCount = 2_000_000;

  @Option(names = "--frame-edits", description = "Edits in one frame. Default: ${DEFAULT-VALUE}.")
  private int frameEditCount = 100;

  @Option(
      names = "--poll-kilobytes",
      description =
          "Frames that the store gets at once; 4096 on a root that lags. Default: ${DEFAULT-VALUE}.")
  private int pollKilobytes = 256;

  @Option(names = "--root", description = "Store the build history, as a root does.")
  private boolean isRoot;

  @Override
  public Integer call() throws IOException {
    if (zoneCount < 1
        || pollKilobytes < 1
        || editCount < 1
        || frameEditCount < 1
        || frameEditCount > 2000) {
      throw new UsageException(
          "--zones, --edits and --poll-kilobytes must be positive, and --frame-edits in 1..2000");
    }
    Dataset dataset = new Dataset(1, zoneCount);
    Path directory = Files.createTempDirectory("sablewire-apply-");
    try (EdgeStore store =
        new EdgeStore(
            directory.resolve("replica"), new RocksSettings(1L << 30, 1L << 30, isRoot))) {
      store.ensureOpen();
      for (List<SeededZone> zones :
          Lists.partition(dataset.streamZones().toList(), SEED_FRAME_ZONES)) {
        store.applyFrames(
            List.of(encodeFrame(Lists.transform(zones, ApplyCommand::createFirstBatch))), _ -> {});
      }
      measureFrames(store, createEditFrames(dataset));
    } finally {
      Directories.deleteDirectory(directory);
    }
    return 0;
  }

  private void measureFrames(EdgeStore store, List<byte[]> frames) {
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    double frameBytes = frames.stream().mapToInt(frame -> frame.length).average().orElseThrow();
    LongAdder acceptedCount = new LongAdder();
    long startCpuNanos = system.getProcessCpuTime();
    long startNanos = System.nanoTime();
    for (List<byte[]> poll :
        Lists.partition(frames, (int) Math.ceil(1024.0 * pollKilobytes / frameBytes))) {
      store.applyFrames(poll, applied -> acceptedCount.add(applied.acceptedCount()));
    }
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    long count = (long) frames.size() * frameEditCount;
    checkState(acceptedCount.sum() == count, "Accepted %s of %s edits", acceptedCount, count);
    spec.commandLine()
        .getOut()
        .printf(
            Locale.ROOT,
            "RESULT scenario=apply edits_per_s=%.0f cpu_us_per_edit=%.1f bytes_per_edit=%.1f%n",
            count / seconds,
            (system.getProcessCpuTime() - startCpuNanos) / 1e3 / count,
            frameBytes / frameEditCount);
  }

  private List<byte[]> createEditFrames(Dataset dataset) {
    RandomGenerator random = new SplittableRandom(1);
    int[] editCounts = new int[zoneCount];
    List<byte[]> frames = new ArrayList<>();
    while ((long) frames.size() * frameEditCount < editCount) {
      List<EdgeBatch> batches = new ArrayList<>();
      while (batches.size() < frameEditCount) {
        SeededZone zone = dataset.sampleZone(random);
        int editIndex = editCounts[zone.index()]++;
        EdgeBatch batch =
            createBatch(
                zone, editIndex + 2L, List.of(createPut(zone, zone.recordCount() + editIndex)));
        batches.add(batch);
      }
      frames.add(encodeFrame(batches));
    }
    return frames;
  }

  private static EdgeBatch createFirstBatch(SeededZone zone) {
    List<Mutation> puts = new ArrayList<>();
    puts.add(
        new Mutation.Put(
            EdgeKeys.getDomainKey(DnsName.parse(zone.name())),
            new DomainValue(getZoneId(zone), false).encode()));
    for (int index = 0; index < Math.min(zone.recordCount(), MAX_SEEDED_NAMES); index++) {
      puts.add(createPut(zone, index));
    }
    return createBatch(zone, 1, puts);
  }

  private static Mutation createPut(SeededZone zone, long nameIndex) {
    NameKey name = new NameKey(Bytes.wrap((zone.getLabel(nameIndex) + "\0").getBytes(UTF_8)));
    // The size and entropy of one A record.
    byte[] value = ByteBuffer.allocate(16).putInt(12, (int) zone.getAddress(nameIndex, 0)).array();
    return new Mutation.Put(EdgeKeys.getNameKey(getZoneId(zone), name), Bytes.wrap(value));
  }

  private static EdgeBatch createBatch(SeededZone zone, long version, List<Mutation> mutations) {
    long zoneId = getZoneId(zone);
    DomainState state =
        DomainState.create(
            DnsName.parse(zone.name()),
            new DomainVersion(version, Randomness.hash(zone.salt(), -version)),
            getBatchId(zone, version),
            version,
            List.of(zoneId));
    BuildRecord build =
        new BuildRecord(
            zoneId,
            version,
            ScopeKind.NAMES,
            Change.Kind.EDIT_RECORDS.toString(),
            version - 1,
            version,
            1,
            1,
            1);
    return new EdgeBatch(getBatchId(zone, version - 1), state, mutations, List.of(build));
  }

  private static long getBatchId(SeededZone zone, long version) {
    return version == 0 ? 0 : Randomness.hash(~zone.salt(), version) | 1;
  }

  /** Popular zones are spread over the key space. */
  private static long getZoneId(SeededZone zone) {
    return zone.salt() >>> 1;
  }

  private static byte[] encodeFrame(List<EdgeBatch> batches) {
    ByteArrayOutputStream payload = new ByteArrayOutputStream();
    batches.forEach(batch -> payload.writeBytes(StoreCodec.encodeRecord(batch)));
    return Frames.encodeFrame(payload.toByteArray());
  }
}
