package io.sablewire.api.zonefile;

import static io.sablewire.api.zonefile.ImportFixture.DOMAIN;
import static io.sablewire.api.zonefile.ImportFixture.createKey;
import static io.sablewire.api.zonefile.ImportFixture.createPatch;
import static io.sablewire.api.zonefile.ImportFixture.createRRset;
import static io.sablewire.api.zonefile.ImportFixture.generateLargeFile;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sablewire.api.history.ZoneReverter;
import io.sablewire.api.transfer.AliasCheckingWriter;
import io.sablewire.api.write.WriteFixture;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.WriteResult;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.api.write.ZoneWriter;
import io.sablewire.core.KnownBug;
import io.sablewire.core.model.RecordTypes;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.xbill.DNS.Type;

/** No order of writes gives a zone both {@code notify_targets} and an ALIAS. */
class NotifyAliasTest {
  private static final String ALIAS_LINE = "zz 60 ALIAS target.example.\n";

  @AutoClose private ImportFixture fixture;
  private ZoneWriter writer;

  @BeforeEach
  void openFixture(@TempDir Path directory) throws Exception {
    fixture = new ImportFixture(directory);
    writer = new AliasCheckingWriter(fixture.writes.writer, fixture.writes.database);
  }

  @Test
  void refusesTheSettingIfAnAliasIsAddedAfterTheScan() throws Exception {
    WriteRequest.RRsetPatch alias =
        createPatch("zz", RecordTypes.ALIAS, createRRset(RecordTypes.ALIAS, 1, 'a', 0));

    assertRefused(() -> setNotifyTargetsAfterEdit(alias));

    fixture.editRRsets(createPatch("zz", RecordTypes.ALIAS, null));
    WriteResult result =
        setNotifyTargetsAfterEdit(createPatch("www", Type.A, ImportFixture.createAddress(1)));
    assertThat(result.change().settingNames()).containsExactly("notify_targets");
  }

  @Test
  @KnownBug("notify-targets-on-busy-zone")
  void acceptsTheSettingAfterOverTenThousandEditsDuringTheScan() {
    ZoneWriter editingWriter =
        request -> {
          if (request instanceof WriteRequest.UpdateZone) {
            IntStream.range(0, 101).forEach(this::addHundredNames);
          }
          return fixture.writes.writer.submit(request);
        };

    assertThatCode(
            () -> setNotifyTargets(new AliasCheckingWriter(editingWriter, fixture.writes.database)))
        .doesNotThrowAnyException();
  }

  /** The request's timeout has passed by the end of the scan, as in a zone of 20M records. */
  @Test
  void restartsTheRequestTimeoutAfterTheScan() throws Exception {
    WriteRequest.UpdateZone update = createUpdate(fixture.createExpiredTarget());

    assertThat(submitWithTimelyAccessCheck(new WriteRequest.DryRun(update)).change().settingNames())
        .containsExactly("notify_targets");
    assertThat(submitWithTimelyAccessCheck(update).change().settingNames())
        .containsExactly("notify_targets");
  }

  @Test
  void refusesAnImportThatTheSettingHasOvertaken() throws Exception {
    ImportFixture.PausedUpload upload = fixture.startUpload(fixture.target, ALIAS_LINE);
    setNotifyTargets(writer);

    assertRefused(upload::finishUpload);
  }

  @Test
  void refusesOnlyTheRollbacksThatRestoreAnAlias() throws Exception {
    fixture.importText(fixture.target, ALIAS_LINE);
    long removal = fixture.importText(fixture.target, "first 60 A 192.0.2.1\n").version();
    long replacement = fixture.importText(fixture.target, "second 60 A 192.0.2.1\n").version();
    setNotifyTargets(writer);

    assertRefused(() -> writer.submit(new WriteRequest.RollBack(fixture.target, removal)).join());
    writer.submit(new WriteRequest.RollBack(fixture.target, replacement)).join();
    assertThat(fixture.readZone()).containsOnlyKeys(createKey("first"));

    long deletion = writer.submit(new WriteRequest.DeleteZone(fixture.target)).join().getVersion();
    assertRefused(() -> restoreZone(removal));
    restoreZone(deletion);
  }

  @Test
  void refusesALargeRevertOrRollbackThatRestoresAnAlias() throws Exception {
    fixture.importLargeText(generateLargeFile(1) + ALIAS_LINE);
    fixture.importLargeText(generateLargeFile(2));
    long removal = setNotifyTargets(writer).getVersion() - 1;
    ZoneReverter reverter = new ZoneReverter(writer, fixture.writes.database);

    assertRefused(() -> reverter.revertZone(fixture.target, fixture.zone, removal - 1, true));
    assertRefused(() -> writer.submit(new WriteRequest.RollBack(fixture.target, removal)).join());
  }

  /** Replaces the dry run that precedes the scan by one whose timeout has not passed. */
  private WriteResult submitWithTimelyAccessCheck(WriteRequest request) throws Exception {
    WriteRequest accessCheck = new WriteRequest.DryRun(createUpdate(fixture.target));
    AtomicBoolean isFirst = new AtomicBoolean(true);
    ZoneWriter delegate =
        next -> fixture.writes.writer.submit(isFirst.getAndSet(false) ? accessCheck : next);
    return new AliasCheckingWriter(delegate, fixture.writes.database).submit(request).join();
  }

  private void addHundredNames(int round) {
    IntStream.range(0, 100)
        .mapToObj(i -> createPatch("n" + round + "-" + i, Type.A, ImportFixture.createAddress(1)))
        .map(patch -> writer.submit(new WriteRequest.PatchRRsets(fixture.target, List.of(patch))))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private void restoreZone(long version) {
    writer.submit(new WriteRequest.RestoreZone(fixture.target, DOMAIN, version, true)).join();
  }

  private WriteResult setNotifyTargetsAfterEdit(WriteRequest.RRsetPatch patch) throws Exception {
    ZoneWriter editingWriter =
        request -> {
          if (request instanceof WriteRequest.UpdateZone) {
            writer.submit(new WriteRequest.PatchRRsets(fixture.target, List.of(patch))).join();
          }
          return fixture.writes.writer.submit(request);
        };
    return setNotifyTargets(new AliasCheckingWriter(editingWriter, fixture.writes.database));
  }

  private WriteResult setNotifyTargets(ZoneWriter zoneWriter) throws Exception {
    return zoneWriter.submit(createUpdate(fixture.target)).join();
  }

  /** No notifier runs. */
  private static WriteRequest.UpdateZone createUpdate(ZoneTarget target) throws Exception {
    return new WriteRequest.UpdateZone(
        target, null, WriteFixture.parseJson("{'notify_targets':['192.0.2.1:53']}"));
  }

  private static void assertRefused(ThrowingCallable write) {
    assertThatThrownBy(write).hasMessageContaining("a zone with an ALIAS cannot be transferred");
  }
}
