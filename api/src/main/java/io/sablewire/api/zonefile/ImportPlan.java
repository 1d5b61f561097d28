package io.sablewire.api.zonefile;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sablewire.api.auth.CredentialCheck;
import io.sablewire.api.write.RetryGuard;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.core.model.Bytes;
import io.sablewire.zonedb.history.Actor;
import io.sablewire.zonedb.history.ChangeCounts;
import io.sablewire.zonedb.history.ChangeDetails;
import io.sablewire.zonedb.history.HistoryCodec;
import io.sablewire.zonedb.history.HistoryKind;
import io.sablewire.zonedb.history.ImportDifferences;
import io.sablewire.zonedb.history.RRsetChange;
import io.sablewire.zonedb.job.ImportJob;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What any API node needs to commit a loaded job. It is stored as JSON, so a member keeps its name
 * and meaning across releases. At most one of {@code file} and {@code rollback} is set; a revert
 * has neither.
 */
record ImportPlan(Conditions conditions, @Nullable LoadedFile file, @Nullable Rollback rollback) {
  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  /**
   * What the commit checks, and its author. {@code tokenHash} is null for the operator. It and
   * {@code actor} are in hexadecimal.
   */
  record Conditions(
      @Nullable String account,
      @Nullable Long ifMatchVersion,
      long deadlineEpochMillis,
      @Nullable String tokenHash,
      String actor) {
    static Conditions from(ZoneTarget target) {
      Bytes tokenHash = target.guard().credential().tokenHash();
      return new Conditions(
          target.account(),
          target.ifMatchVersion(),
          target.guard().deadlineEpochMillis(),
          tokenHash == null ? null : tokenHash.toHex(),
          Bytes.wrap(HistoryCodec.encodeActor(target.guard().actor())).toHex());
    }

    ZoneTarget createTarget(ImportJob job, Function<Bytes, CredentialCheck> tokenChecks) {
      CredentialCheck credential =
          tokenHash == null ? CredentialCheck.NONE : tokenChecks.apply(Bytes.parseHex(tokenHash));
      Actor author = HistoryCodec.decodeActor(ByteBuffer.wrap(Bytes.parseHex(actor).array()));
      return new ZoneTarget(job.zoneId(), account, ifMatchVersion)
          .withGuard(
              new RetryGuard(
                  job.requestId(), deadlineEpochMillis, null, credential.withActor(author)));
    }
  }

  /**
   * @param differingNames name keys in hexadecimal; null if there are too many, or the zone is
   *     small
   * @param differingRRsets from {@link #encodeRRsets}; null if the history cannot list them
   * @param report the reply, without the version and the kept edits
   */
  record LoadedFile(
      int checksum,
      long rrsetCount,
      ObjectNode settings,
      @Nullable List<String> differingNames,
      @Nullable String differingRRsets,
      ImportResult report) {
    static @Nullable String encodeRRsets(@Nullable List<RRsetChange> rrsets) {
      return rrsets == null
          ? null
          : Base64.getEncoder()
              .encodeToString(
                  HistoryCodec.encodeDetails(
                      new ChangeDetails(HistoryKind.IMPORT, Actor.SYSTEM, rrsets)));
    }

    ImportDifferences decodeDifferences() {
      RRsetCounts counts = report.rrsets();
      return new ImportDifferences(
          report.startVersion(),
          differingRRsets == null
              ? null
              : HistoryCodec.decodeDetails(
                      ByteBuffer.wrap(Base64.getDecoder().decode(differingRRsets)))
                  .rrsets(),
          new ChangeCounts(counts.added(), counts.changed(), counts.removed()),
          0);
    }
  }

  record Rollback(long version, boolean skipsRecordIds) {}

  int computeFileChecksum() {
    return file == null ? 0 : file.checksum();
  }

  static String formatJson(Object value) {
    try {
      return MAPPER.writeValueAsString(value);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  static <T> T parseJson(String json, Class<T> type) {
    try {
      return MAPPER.readValue(json, type);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
