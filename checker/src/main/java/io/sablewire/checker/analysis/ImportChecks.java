package io.sablewire.checker.analysis;

import static java.util.stream.Collectors.groupingBy;

import io.sablewire.checker.history.Event.JobRead;
import io.sablewire.checker.history.Event.KeptEditCount;
import io.sablewire.checker.history.Event.Write;
import io.sablewire.checker.history.Operation.ImportZone;
import io.sablewire.checker.history.Operation.RollBackZone;
import io.sablewire.checker.history.Promise;
import io.sablewire.checker.model.DomainModel;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks import jobs. The model keeps the edits after the start version that the API reports, so
 * that version must agree with what the clients saw.
 */
record ImportChecks(DomainEvents events, DomainModel model) {
  private static final Set<String> LOADED_PHASES = Set.of("distributing", "committing");

  void checkImports() {
    Map<Long, Long> lastImportVersions = new HashMap<>();
    for (long version = 1; version <= model.getLastVersion(); version++) {
      Write write = model.getWrite(version);
      if (write.operation() instanceof ImportZone upload) {
        checkStartVersion(write, upload, lastImportVersions.getOrDefault(upload.zoneId(), 0L));
        lastImportVersions.put(upload.zoneId(), version);
      } else if (write.operation() instanceof RollBackZone rollback) {
        lastImportVersions.put(rollback.zoneId(), version);
      }
    }
    for (KeptEditCount count : events.selectEvents(KeptEditCount.class).toList()) {
      long expectedCount = model.getKeptEditCount(count.version());
      if (count.rrsetCount() != expectedCount) {
        events.reportViolation(
            Promise.IMPORT_JOB, "expected rrsetCount=%d in %s".formatted(expectedCount, count));
      }
    }
    events
        .selectEvents(JobRead.class)
        .sorted(Comparator.comparingLong(JobRead::end))
        .collect(groupingBy(JobRead::jobId))
        .values()
        .forEach(this::checkJob);
  }

  private void checkStartVersion(Write write, ImportZone upload, long previousImportVersion) {
    Long startVersion = upload.startVersion();
    if (startVersion == null || startVersion >= write.version()) {
      events.reportViolation(Promise.IMPORT_JOB, "invalid startVersion in " + write);
      return;
    }
    if (startVersion < previousImportVersion) {
      events.reportViolation(
          Promise.IMPORT_JOB,
          "the import with version=%d committed during the job of %s"
              .formatted(previousImportVersion, write));
    }
    for (long version = startVersion + 1; version < write.version(); version++) {
      if (model.getWrite(version).end() < write.start()) {
        events.reportViolation(
            Promise.KEPT_EDITS,
            "version=%d preceded, but was kept by %s".formatted(version, write));
      }
    }
  }

  /** {@code reads} are of one job, in the order of their ends. */
  private void checkJob(List<JobRead> reads) {
    JobRead outcome = reads.stream().filter(JobRead::hasEnded).findFirst().orElse(null);
    if (outcome == null) {
      return;
    }
    for (JobRead read : reads) {
      boolean isSameOutcome =
          read.state().equals(outcome.state()) && read.version() == outcome.version();
      if (!isSameOutcome && (read.hasEnded() || read.start() > outcome.end())) {
        events.reportViolation(Promise.IMPORT_JOB, read + " contradicts " + outcome);
      }
    }
    if (outcome.state().equals("failed")
        && reads.stream().anyMatch(read -> LOADED_PHASES.contains(read.phase()))) {
      events.reportViolation(Promise.IMPORT_JOB, "a loaded job failed: " + outcome);
    } else if (outcome.state().equals("committed")) {
      checkCommit(outcome, reads.getFirst().end());
    }
  }

  /** The job had begun at {@code beginTime}. */
  private void checkCommit(JobRead outcome, long beginTime) {
    long version = outcome.version();
    if (version < 1
        || version > model.getLastVersion()
        || model.getImportVersion(version) != version) {
      events.reportViolation(Promise.IMPORT_JOB, "no import has the version of " + outcome);
    } else if (model.getWrite(version).operation() instanceof ImportZone upload) {
      Long startVersion = upload.startVersion();
      for (long earlier = 1; startVersion != null && earlier <= startVersion; earlier++) {
        if (earlier < version && model.getWrite(earlier).start() > beginTime) {
          events.reportViolation(
              Promise.KEPT_EDITS,
              "version=%d was sent after the job began, but startVersion=%d in %s"
                  .formatted(earlier, startVersion, outcome));
        }
      }
    }
  }
}
