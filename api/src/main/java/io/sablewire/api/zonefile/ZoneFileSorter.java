package io.sablewire.api.zonefile;

import io.sablewire.api.http.ApiException;
import io.sablewire.api.zonefile.ChunkParser.Inherited;
import io.sablewire.api.zonefile.ChunkReader.Chunk;
import io.sablewire.core.model.DnsName;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;

/**
 * Parses zone files into sorted runs. All imports of a node share a bounded number of running
 * parsers. Each import has at most one more, which waits for its next time slice.
 */
final class ZoneFileSorter implements AutoCloseable {
  static final int DEFAULT_CHUNK_BYTES = 4 << 20;
  private static final int HEADER_BYTES = 1024;
  private static final Pattern CLOUDFLARE_HEADER =
      Pattern.compile("(?i);;\\s+Domain:\\s+\\S+\\s+;;\\s+Exported:");

  private final ExecutorService pool;
  private final ExecutorService bulkPool =
      Executors.newCachedThreadPool(BulkThreads.createFactory("import-sorter-"));
  private final Semaphore idleThreads;
  private final int chunkBytes;

  ZoneFileSorter(int threadCount, int chunkBytes) {
    this.chunkBytes = chunkBytes;
    pool =
        Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("import-parser-", 1).factory());
    idleThreads = new Semaphore(threadCount, true);
  }

  void sortRecords(DnsName domain, InputStream input, ImportReport report, SpillFile spillFile)
      throws IOException, InterruptedException {
    sortRecords(domain, input, report, spillFile, () -> false);
  }

  /** Adds the records of {@code input} to {@code spillFile}, or throws the file's first error. */
  void sortRecords(
      DnsName domain,
      InputStream input,
      ImportReport report,
      SpillFile spillFile,
      BooleanSupplier isAbandoned)
      throws IOException, InterruptedException {
    var _ =
        BulkThreads.callSupervisor(
            IOException.class,
            () -> {
              sortChunks(domain, input, report, spillFile, isAbandoned);
              return true;
            });
    report.checkZoneMatches(spillFile.getRecordCount());
  }

  private void sortChunks(
      DnsName domain,
      InputStream input,
      ImportReport report,
      SpillFile spillFile,
      BooleanSupplier isAbandoned)
      throws IOException, InterruptedException {
    ChunkReader reader = new ChunkReader(detectFormat(input, report), domain.toName(), chunkBytes);
    Queue<RunBuffer> idleRuns = new ConcurrentLinkedQueue<>();
    Deque<CompletableFuture<Inherited>> pending = new ArrayDeque<>();
    CompletableFuture<Inherited> last = CompletableFuture.completedFuture(Inherited.NONE);
    try {
      for (Chunk next = reader.readChunk(); next != null; next = reader.readChunk()) {
        Chunk chunk = next;
        CompletableFuture<Inherited> previous = last;
        // Chunks start in order, so a parser that waits for the previous one cannot deadlock.
        TimeSlicedPermit permit = new TimeSlicedPermit(idleThreads);
        Runnable checkpoint =
            () -> {
              permit.yieldIfExpired();
              if (isAbandoned.getAsBoolean()) {
                throw new ApiException(400, "The client closed the connection during the import");
              }
            };
        last =
            CompletableFuture.supplyAsync(
                () -> {
                  try (permit) {
                    RunBuffer run = takeRun(idleRuns, chunk, spillFile);
                    Inherited inherited =
                        new ChunkParser(domain, chunk, previous::join, report, run)
                            .parseChunk(checkpoint);
                    spillFile.addRun(run);
                    idleRuns.add(run);
                    return inherited;
                  }
                },
                spillFile.getRecordCount() < BulkThreads.MIN_RECORD_COUNT ? pool : bulkPool);
        pending.add(last);
        if (chunk.mayGenerateRecords()) {
          // Later chunks would keep their permits while they wait for this one.
          awaitChunks(pending);
        }
        while (!pending.isEmpty() && pending.peek().state() == CompletableFuture.State.SUCCESS) {
          pending.remove();
        }
        if (pending.stream().anyMatch(CompletableFuture::isCompletedExceptionally)) {
          break;
        }
      }
    } catch (IOException | RuntimeException | InterruptedException e) {
      awaitChunks(pending);
      throw e;
    }
    awaitChunks(pending);
  }

  /** Examines the header of the file, and returns the whole file. */
  private static InputStream detectFormat(InputStream input, ImportReport report)
      throws IOException {
    byte[] header = input.readNBytes(HEADER_BYTES);
    if (CLOUDFLARE_HEADER.matcher(new String(header, StandardCharsets.ISO_8859_1)).find()) {
      report.markCloudflareFile();
    }
    // Unlike SequenceInputStream, this stream does not close the input at its end.
    PushbackInputStream file = new PushbackInputStream(input, HEADER_BYTES);
    file.unread(header);
    return file;
  }

  private static RunBuffer takeRun(Queue<RunBuffer> idleRuns, Chunk chunk, SpillFile spillFile) {
    RunBuffer run = idleRuns.poll();
    return run != null ? run : new RunBuffer(chunk.end() + chunk.end() / 2, spillFile::addRun);
  }

  /** Waits until no parser uses the spill file, then throws the error of the earliest chunk. */
  private static void awaitChunks(Deque<CompletableFuture<Inherited>> chunks) {
    chunks.forEach(chunk -> chunk.exceptionally(_ -> Inherited.NONE).join());
    try {
      chunks.forEach(CompletableFuture::join);
    } catch (CompletionException e) {
      if (e.getCause() instanceof RuntimeException cause) {
        throw cause;
      }
      throw e;
    }
  }

  @Override
  public void close() {
    pool.shutdown();
    bulkPool.shutdown();
  }
}
