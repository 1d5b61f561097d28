package io.sablewire.api.write;

import static io.sablewire.api.write.WriteFixture.createAddress;
import static io.sablewire.api.write.WriteFixture.createEdit;
import static io.sablewire.api.write.WriteFixture.parseJson;
import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.api.auth.CredentialCheck;
import io.sablewire.api.write.WriteException.Reason;
import io.sablewire.api.write.WriteRequest.PatchRRsets;
import io.sablewire.api.write.WriteRequest.RRsetPatch;
import io.sablewire.api.write.WriteRequest.UpdateZone;
import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.write.RecentChanges;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Forwarded writes on their owner, after changes of that node and of another one. */
class OvertakeDetectorTest {
  private WriteFixture owner;
  private WriteFixture other;
  private Zone zone;
  private Watermark watermark;

  @BeforeEach
  void startWriters() throws Exception {
    owner = new WriteFixture(TestPostgres.openDatabase(1));
    other = new WriteFixture(owner.database);
    zone = owner.createZone("overtaken.test");
    watermark = owner.writer.getWatermark(0);
  }

  @AfterEach
  void closeWriters() {
    other.writer.close();
    owner.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesOnlyTheNamesAndSettingsThatALaterChangeWrote(boolean isOwnChange) throws Exception {
    WriteFixture writer = isOwnChange ? owner : other;
    writer.execute(createEdit(zone, "www", 2));
    writer.execute(
        new UpdateZone(new ZoneTarget(zone.id(), null), null, parseJson("{'min_ttl': 7}")));

    assertOvertaken(createForwardedEdit("www"));
    assertOvertaken(new UpdateZone(createTarget(), null, parseJson("{'min_ttl': 8}")));
    assertThat(owner.execute(createForwardedEdit("mail")).getVersion()).isEqualTo(4);
    assertThat(
            owner
                .execute(new UpdateZone(createTarget(), null, parseJson("{'soa_minimum': 9}")))
                .getVersion())
        .isEqualTo(5);

    watermark = owner.writer.getWatermark(0);
    assertThat(owner.execute(createForwardedEdit("www")).getVersion()).isEqualTo(6);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesTheLastNameOfALargeEdit(boolean isOwnChange) throws Exception {
    (isOwnChange ? owner : other).execute(createLargeEdit(zone, "n", 100));

    assertOvertaken(createForwardedEdit("n99"));
  }

  @Test
  void refusesAWriteAfterALaterDeletionThatFoundNothing() throws Exception {
    RRsetPatch address = createAddress(zone, "www", 1);
    other.execute(createEdit(zone, new RRsetPatch(address.name(), address.type(), null)));

    assertOvertaken(createForwardedEdit("www"));
  }

  @Test
  void refusesAWriteThatFollowsTheLaterOneInItsQueue() {
    for (int round = 0; round < 20; round++) {
      var _ = owner.writer.submit(createEdit(zone, "n" + round, 2));
      assertOvertaken(createForwardedEdit("n" + round));
    }
  }

  @Test
  void refusesAWriteIfAnotherNodeHasSavedTooManyChangesToRead() throws Exception {
    other.execute(createEdit(zone, "www", 2));
    saveEdits(other, RecentChanges.MAX_ROW_COUNT, 1);

    assertOvertaken(createForwardedEdit("www"));

    watermark = owner.writer.getWatermark(0);
    assertThat(owner.execute(createForwardedEdit("www")).getVersion()).isEqualTo(3);
  }

  @Test
  void continuesATruncatedReadInTheNextTransaction() throws Exception {
    other.execute(createEdit(zone, "www", 2));
    saveEdits(other, RecentChanges.MAX_ROW_COUNT, 1);

    assertOvertaken(createForwardedEdit("mail"));

    assertThat(owner.execute(createForwardedEdit("mail")).getVersion()).isEqualTo(3);
    assertOvertaken(createForwardedEdit("www"));
  }

  @Test
  void refusesAWriteWhoseLaterChangeTheIndexHasForgotten() throws Exception {
    owner.execute(createEdit(zone, "www", 2));
    int nameCount = RecentChanges.MAX_NAME_COUNT;
    saveEdits(owner, 2 * OvertakeDetector.GENERATION_KEY_COUNT / nameCount + 500, nameCount);

    assertOvertaken(createForwardedEdit("www"));
  }

  @Test
  void refusesAWatermarkOfAnotherShardOrOfLostCommits() {
    long transactionId = watermark.transactionId();

    watermark = new Watermark(1, transactionId);
    assertOvertaken(createForwardedEdit("www"));
    watermark = new Watermark(0, transactionId + 1_000_000_000);
    assertOvertaken(createForwardedEdit("www"));
  }

  private void saveEdits(WriteFixture writer, int editCount, int nameCount) throws Exception {
    Zone busyZone = writer.createZone("busy.test");
    for (int start = 0; start < editCount; start += 256) {
      IntStream.range(start, start + 256)
          .mapToObj(i -> writer.writer.submit(createLargeEdit(busyZone, "e" + i + "-", nameCount)))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  private static PatchRRsets createLargeEdit(Zone zone, String prefix, int nameCount) {
    return new PatchRRsets(
        new ZoneTarget(zone.id(), null),
        IntStream.range(0, nameCount).mapToObj(i -> createAddress(zone, prefix + i, 2)).toList());
  }

  private ZoneTarget createTarget() {
    return new ZoneTarget(zone.id(), null)
        .withGuard(
            new RetryGuard(
                RetryGuard.generateRequestId(),
                RetryGuard.NO_DEADLINE,
                null,
                CredentialCheck.NONE,
                watermark));
  }

  private PatchRRsets createForwardedEdit(String label) {
    return new PatchRRsets(createTarget(), List.of(createAddress(zone, label, 1)));
  }

  private void assertOvertaken(WriteRequest request) {
    owner.assertRefused(request, Reason.UNAVAILABLE, "overtaken");
  }
}
