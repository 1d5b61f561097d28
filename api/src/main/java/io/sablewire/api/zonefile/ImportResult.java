package io.sablewire.api.zonefile;

import io.sablewire.api.write.JobCommit;
import io.sablewire.api.zonefile.ImportReport.SkippedRecord;
import io.sablewire.api.zonefile.ImportReport.Warning;
import java.util.List;

/**
 * The response to an import. {@code recordCount} counts distinct records, except skipped ones.
 * After a dry run, {@code version} is the one that was compared, for use in {@code If-Match}. The
 * edits after {@code startVersion} are kept. The last four components are those of {@link
 * JobCommit.Summary}.
 */
record ImportResult(
    long version,
    long startVersion,
    boolean dryRun,
    long recordCount,
    RRsetCounts rrsets,
    boolean massDeletion,
    List<SkippedRecord> skipped,
    long warningCount,
    List<Warning> warnings,
    long keptEditCount,
    List<String> keptSettings,
    long conflictCount,
    List<JobCommit.Conflict> conflicts) {
  static ImportResult create(
      boolean isDryRun, long startVersion, RangeLoader.Counts counts, ImportReport report) {
    List<SkippedRecord> skipped = report.getSkippedRecords();
    return new ImportResult(
        0,
        startVersion,
        isDryRun,
        counts.recordCount() - skipped.size(),
        counts.rrsets(),
        counts.rrsets().needsConfirmation(),
        skipped,
        report.getWarningCount(),
        report.getWarnings(),
        0,
        List.of(),
        0,
        List.of());
  }

  ImportResult withVersion(long newVersion) {
    return withOutcome(
        newVersion, new JobCommit.Summary(keptEditCount, keptSettings, conflictCount, conflicts));
  }

  ImportResult withOutcome(long newVersion, JobCommit.Summary kept) {
    return new ImportResult(
        newVersion,
        startVersion,
        dryRun,
        recordCount,
        rrsets,
        massDeletion,
        skipped,
        warningCount,
        warnings,
        kept.keptEditCount(),
        kept.keptSettings(),
        kept.conflictCount(),
        kept.conflicts());
  }
}
