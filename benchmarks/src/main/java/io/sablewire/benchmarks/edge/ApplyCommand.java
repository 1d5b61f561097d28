package io.sablewire.benchmarks.edge;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import com.sun.management.OperatingSystemMXBean;
import io.sablewire.benchmarks.data.Dataset;
import io.sablewire.edge.replica.Directories;
import io.sablewire.edge.replica.EdgeStore;
import io.sablewire.edge.replica.RocksSettings;
import io.sablewire.runtime.UsageException;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Times one edge store alone, which bounds the change rate that a site on this machine follows. */
@Command(
    name = "apply",
    description = "Applies edits of Zipf-distributed zones to one edge store as fast as it can.",
    mixinStandardHelpOptions = true)
public final class ApplyCommand implements Callable<Integer> {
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
    SyntheticEdits edits = new SyntheticEdits(new Dataset(1, zoneCount));
    Path directory = Files.createTempDirectory("sablewire-apply-");
    try (EdgeStore store =
        new EdgeStore(
            directory.resolve("replica"), new RocksSettings(1L << 30, 1L << 30, isRoot))) {
      store.ensureOpen();
      edits.seedStore(store);
      measureFrames(store, createEditFrames(edits));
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

  private List<byte[]> createEditFrames(SyntheticEdits edits) {
    List<byte[]> frames = new ArrayList<>();
    while ((long) frames.size() * frameEditCount < editCount) {
      frames.add(
          SyntheticEdits.encodeFrame(
              Stream.generate(() -> edits.createEdit().batch()).limit(frameEditCount).toList()));
    }
    return frames;
  }
}
