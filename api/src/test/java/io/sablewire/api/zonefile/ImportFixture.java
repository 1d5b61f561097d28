package io.sablewire.api.zonefile;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import io.sablewire.api.auth.CredentialCheck;
import io.sablewire.api.http.ApiException;
import io.sablewire.api.write.RetryGuard;
import io.sablewire.api.write.WriteFixture;
import io.sablewire.api.write.WriteRequest.PatchRRsets;
import io.sablewire.api.write.WriteRequest.RRsetPatch;
import io.sablewire.api.write.WriteResult;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.api.write.ZoneWriter;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.job.ImportJob;
import io.sablewire.zonedb.job.ImportJobStore;
import io.sablewire.zonedb.job.StagingStore;
import io.sablewire.zonedb.job.StagingStore.StagingJob;
import java.io.ByteArrayInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/** A zone and its importers on a real database. The test acts as the builder. */
final class ImportFixture implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofMinutes(1);
  static final DnsName DOMAIN = DnsName.parse("jobs.test");
  static final ZoneImporter.Mode CONFIRMED = new ZoneImporter.Mode(true, false, true, false);

  final WriteFixture writes = new WriteFixture(TestPostgres.openDatabase(1));
  final Zone zone = writes.createZone("jobs.test");
  final ZoneTarget target = new ZoneTarget(zone.id(), null);
  final ImportJobStore store = new ImportJobStore(writes.database);
  final StagingStore staging = new StagingStore(writes.database);
  final ImportOptions options = new ImportOptions();
  volatile CredentialCheck.State tokenState = CredentialCheck.State.VALID;
  ZoneImporter importer;

  private final SpillSpace space;
  private final List<ZoneImporter> importers = new ArrayList<>();

  /** An upload whose first byte arrives, or whose connection fails, when the test says so. */
  final class PausedUpload {
    private final CountDownLatch reading = new CountDownLatch(1);
    private final CountDownLatch resumed = new CountDownLatch(1);
    private final FutureTask<ImportResult> result;
    private volatile boolean isCutOff;

    PausedUpload(ZoneTarget uploadTarget, String text, ZoneImporter.Mode mode) {
      InputStream input =
          new FilterInputStream(openText(text)) {
            @Override
            public int read(byte[] buffer, int offset, int length) throws IOException {
              reading.countDown();
              Uninterruptibles.awaitUninterruptibly(resumed);
              if (isCutOff) {
                throw new ApiException(400, "The connection failed");
              }
              return super.read(buffer, offset, length);
            }
          };
      ZoneImporter node = importer;
      result = startTask(() -> node.importZoneFile(uploadTarget, DOMAIN, input, mode));
      await().atMost(TIMEOUT).until(() -> reading.getCount() == 0 || result.isDone());
    }

    ImportResult finishUpload() throws Exception {
      resumed.countDown();
      return result.get(TIMEOUT.toSeconds(), SECONDS);
    }

    ImportResult cutConnection() throws Exception {
      isCutOff = true;
      return finishUpload();
    }
  }

  ImportFixture(Path directory) throws Exception {
    space = new SpillSpace(directory, 1 << 30);
    options.threadCount = 4;
    options.packedRecordCount = 100;
    options.stagingTimeout = Duration.ofMinutes(10);
    importer = createImporter(writes.writer);
  }

  /** Creates the importer of another API node. */
  ZoneImporter createImporter(ZoneWriter writer) {
    importers.add(
        new ZoneImporter(
            writes.database,
            writer,
            space,
            options,
            hash -> new CredentialCheck(hash, () -> tokenState)));
    return importers.getLast();
  }

  static <T> FutureTask<T> startTask(Callable<T> callable) {
    FutureTask<T> task = new FutureTask<>(callable);
    Thread.ofVirtual().start(task);
    return task;
  }

  /** Returns the target of a request that arrived longer ago than the writer's timeout. */
  ZoneTarget createExpiredTarget() {
    long arrivalNanos = System.nanoTime() - Duration.ofHours(1).toNanos();
    return target.withGuard(
        new RetryGuard(null, RetryGuard.NO_DEADLINE, arrivalNanos, CredentialCheck.NONE));
  }

  static InputStream openText(String text) {
    return new ByteArrayInputStream(text.getBytes(US_ASCII));
  }

  /** Returns a file with more RRsets than one batch of a builder. */
  static String generateLargeFile(int address) {
    return "$GENERATE 1-21000 h$ 60 A 0.0.0.%d\n".formatted(address);
  }

  ZoneTarget createKeyedTarget(String key) {
    return target.withGuard(
        new RetryGuard(RetryGuard.createRequestId(key, "", 0), RetryGuard.NO_DEADLINE));
  }

  PausedUpload startUpload(ZoneTarget uploadTarget, String text) {
    return new PausedUpload(uploadTarget, text, CONFIRMED);
  }

  ImportResult importText(ZoneTarget uploadTarget, String text) throws Exception {
    return importer.importZoneFile(uploadTarget, DOMAIN, openText(text), CONFIRMED);
  }

  /** Returns the job's id once the file is loaded. */
  long importAsync(ZoneTarget uploadTarget, String text) throws Exception {
    TransferSlots.Slot slot = new TransferSlots("import", 1).createSlot(null);
    return importer
        .importZoneFile(
            new ZoneImporter.Request(uploadTarget, DOMAIN, openText(text), CONFIRMED, true, slot))
        .jobId();
  }

  /** Imports a file that needs an image, and stages that at once. */
  ImportJob importLargeText(String text) throws Exception {
    long jobId = importAsync(target, text);
    staging.markStaged(awaitStagingJob());
    return awaitEnd(jobId);
  }

  List<StagingJob> listStagingJobs() throws SQLException {
    return staging.listJobs(writes.database.getShard(zone.id()));
  }

  StagingJob awaitStagingJob() {
    return await().atMost(TIMEOUT).until(this::listStagingJobs, jobs -> !jobs.isEmpty()).getFirst();
  }

  ImportJob readJob(long jobId) throws SQLException {
    return store.findJob(zone.id(), jobId).orElseThrow();
  }

  ImportJob awaitEnd(long jobId) {
    return await().atMost(TIMEOUT).until(() -> readJob(jobId), job -> !job.isOpen());
  }

  static ImportResult parseResult(ImportJob job) {
    return ImportPlan.parseJson(requireNonNull(job.outcome()), ImportResult.class);
  }

  static RRset createRRset(int type, int... rdata) {
    byte[] bytes = new byte[rdata.length];
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = (byte) rdata[i];
    }
    return new RRset(type, 60, List.of(Bytes.wrap(bytes)));
  }

  static RRset createAddress(int address) {
    return createRRset(1, 0, 0, 0, address);
  }

  static RRsetPatch createPatch(String label, int type, @Nullable RRset rrset) {
    return new RRsetPatch(DnsName.parse(label + "." + DOMAIN), type, rrset);
  }

  static NameKey createKey(String label) {
    return DOMAIN.relativize(DnsName.parse(label + "." + DOMAIN));
  }

  WriteResult editRRsets(RRsetPatch... patches) throws Exception {
    return writes.execute(new PatchRRsets(target, List.of(patches)));
  }

  Map<NameKey, List<RRset>> readZone() {
    Map<NameKey, List<RRset>> names = new TreeMap<>();
    LiveZoneReader.open(writes.database, DOMAIN, zone.id())
        .scanRange(new KeyRange(Bytes.EMPTY, NameKey.UPPER_BOUND))
        .forEachRemaining((NameRecords records) -> names.put(records.name(), records.rrsets()));
    return names;
  }

  List<String> queryTexts(String sql, Object... values) throws SQLException {
    return writes.queryTexts(zone, sql, values);
  }

  @Override
  public void close() {
    importers.forEach(ZoneImporter::close);
    writes.close();
  }
}
