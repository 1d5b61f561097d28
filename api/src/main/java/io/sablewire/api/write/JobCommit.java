package io.sablewire.api.write;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.SetMultimap;
import io.sablewire.api.write.WriteException.Reason;
import io.sablewire.api.write.WriteRequest.SwitchGeneration;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.InvalidInputException;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.history.ImportDifferences;
import io.sablewire.zonedb.history.RRsetChange;
import io.sablewire.zonedb.job.EditMerger;
import io.sablewire.zonedb.job.EditPage;
import io.sablewire.zonedb.write.ImportJobRows;
import io.sablewire.zonedb.write.NameAddress;
import io.sablewire.zonedb.write.WorkingSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Makes an import or a rollback the commit of a job, and computes its last round of kept edits.
 *
 * @param edits the edits that earlier rounds have merged, which must not change during the write;
 *     null if the job keeps none
 * @param differingNames if not null, the only names at which the imported records differed from the
 *     zone's, apart from edited RRsets
 * @param outcomeFormatter returns the JSON that the job stores; it may be called more than once
 */
public record JobCommit(
    long jobId,
    long runnerId,
    @Nullable KeptEdits edits,
    @Nullable List<NameKey> differingNames,
    Function<Summary, @Nullable String> outcomeFormatter) {
  /** A change lists at most this many names. A builder writes them in one batch. */
  public static final int MAX_LISTED_NAME_COUNT = 20_000;

  /** The last round merges one {@link EditPage} and at most this many postponed names. */
  public static final int MAX_POSTPONED_NAME_COUNT = 2_000;

  /** Refuses every request except the copy of a saved one. */
  public static final JobCommit REPLAY = new JobCommit(0, 0, null, null, _ -> null);

  private static final int MAX_REPORTED_CONFLICT_COUNT = 100;

  /** A name that keeps all of its RRsets, because its edits contradict the imported ones. */
  public record Conflict(String name, String reason) {}

  /**
   * What an import did not replace.
   *
   * @param keptEditCount the RRsets that edits addressed
   * @param keptSettings the settings of the file that edits had set
   */
  public record Summary(
      long keptEditCount, List<String> keptSettings, long conflictCount, List<Conflict> conflicts) {
    public static final Summary NONE = new Summary(0, List.of(), 0, List.of());
  }

  /**
   * @param records the names to write into the new generation
   * @param listedNames the names of the change; empty if any name may have changed
   * @param differences those of the request, without the kept edits
   */
  record LastRound(
      List<NameRecords> records,
      ObjectNode settings,
      List<NameKey> listedNames,
      @Nullable ImportDifferences differences,
      Summary summary) {}

  /**
   * Returns what the write must read under the lock. {@code job} is null for a write without one.
   */
  static ImportJobRows.Query createQuery(long zoneId, @Nullable JobCommit job) {
    return new ImportJobRows.Query(
        zoneId, job == null || job.edits == null ? null : job.edits.getVersion());
  }

  /** Refuses a bulk write unless {@code job} is the zone's job, or the zone has none that runs. */
  static void checkJob(WorkingSet rows, long zoneId, @Nullable JobCommit job) {
    ImportJobRows.OpenJob open = rows.getImportJobs().findOpenJob(zoneId);
    if (job == null) {
      if (open != null && !open.isStalled()) {
        throw createBusyError(zoneId, open.id());
      }
    } else if (open == null
        || open.id() != job.jobId
        || (open.runnerId() != 0 && open.runnerId() != job.runnerId)) {
      throw new WriteException(
          Reason.CONFLICT, "The import id=%d has ended or is lost".formatted(job.jobId));
    }
  }

  /**
   * Commits {@code job}, or without one fails the stalled job that {@code change} replaces. {@code
   * summary} is null for a rollback.
   */
  static void endJob(
      WorkingSet rows, @Nullable JobCommit job, Change change, @Nullable Summary summary) {
    ImportJobRows jobs = rows.getImportJobs();
    if (job == null) {
      jobs.failZoneJob(
          change.zoneId(), 409, "The upload stalled, and another import or rollback replaced it");
    } else {
      jobs.commitJob(
          job.jobId, change, summary == null ? null : job.outcomeFormatter.apply(summary));
    }
  }

  public static WriteException createBusyError(long zoneId, long jobId) {
    return new WriteException(
        Reason.CONFLICT,
        "The import or rollback id=%2$d of this zone is in progress; nothing changed. Wait for it, or cancel it with DELETE /v1/zones/%1$d/imports/%2$d (zones cancel-import)"
            .formatted(zoneId, jobId));
  }

  public static WriteException createPendingEditsError(DnsName domain) {
    return new WriteException(
        Reason.PENDING_EDITS,
        "%s is edited faster than the import can keep the edits; nothing changed"
            .formatted(domain));
  }

  /** Returns the names that {@link #computeLastRound} reads. */
  static List<NameAddress> listAddresses(WorkingSet rows, Zone zone, SwitchGeneration request) {
    EditPage page = rows.getImportJobs().findEdits(zone.id());
    KeptEdits edits = request.job() == null ? null : request.job().edits;
    List<NameAddress> addresses = new ArrayList<>();
    // Reading unpacks names, which only the job's runner may do.
    if (page != null && edits != null && isComplete(page) && isRunner(rows, zone, request)) {
      for (NameKey name : edits.listRoundRRsets(page, true).keySet()) {
        addresses.add(new NameAddress(zone.generation(), name));
        addresses.add(new NameAddress(request.generation(), name));
      }
    }
    return addresses;
  }

  private static boolean isRunner(WorkingSet rows, Zone zone, SwitchGeneration request) {
    ImportJobRows.OpenJob open = rows.getImportJobs().findOpenJob(zone.id());
    JobCommit job = requireNonNull(request.job());
    return open != null
        && open.id() == job.jobId
        && open.runnerId() == job.runnerId
        && rows.isImporting(request.generation(), zone.id());
  }

  private static boolean isComplete(EditPage page) {
    return !page.isInterrupted() && page.getVersion().number() == page.getTargetVersion();
  }

  /** Merges the remaining edits of {@code zone}, whose job {@link #checkJob} has accepted. */
  static LastRound computeLastRound(WorkingSet rows, Zone zone, SwitchGeneration request) {
    JobCommit job = request.job();
    ObjectNode settings = request.settings().deepCopy().without(AliasPolicy.HAS_ALIAS_MEMBER);
    if (job == null || job.edits == null) {
      return new LastRound(List.of(), settings, List.of(), request.differences(), Summary.NONE);
    }
    KeptEdits edits = job.edits;
    EditPage page = requireNonNull(rows.getImportJobs().findEdits(zone.id()));
    KeptEdits.checkPage(page);
    if (!isComplete(page)) {
      throw createPendingEditsError(zone.domain());
    }
    List<NameRecords> records = new ArrayList<>();
    Map<NameKey, Conflict> conflicts = new TreeMap<>();
    if (request.replacesRecords()) {
      if (!isRunner(rows, zone, request)
          || requireNonNull(rows.getImportJobs().findOpenJob(zone.id())).mergedVersion()
              < edits.getVersion().number()) {
        throw new WriteException(
            Reason.CONFLICT,
            "The import into generation=%d has expired or lost records; upload the zone file again"
                .formatted(request.generation()));
      }
      SetMultimap<NameKey, Integer> types = edits.listRoundRRsets(page, true);
      for (NameKey name : types.keySet()) {
        records.add(mergeName(rows, zone, request, name, types.get(name), conflicts));
      }
    }
    Set<String> editedSettings = edits.listSettingNames(page);
    List<String> keptSettings =
        ImmutableList.copyOf(settings.fieldNames()).stream()
            .filter(editedSettings::contains)
            .toList();
    settings.remove(keptSettings);
    return new LastRound(
        records,
        settings,
        request.replacesRecords() ? job.listNames(edits, page) : List.of(NameKey.APEX),
        omitKeptEdits(request.differences(), edits, page, conflicts.keySet()),
        new Summary(
            edits.countRRsets(page),
            keptSettings,
            conflicts.size(),
            conflicts.values().stream().limit(MAX_REPORTED_CONFLICT_COUNT).toList()));
  }

  private static NameRecords mergeName(
      WorkingSet rows,
      Zone zone,
      SwitchGeneration request,
      NameKey name,
      Set<Integer> types,
      Map<NameKey, Conflict> conflicts) {
    DnsName domain = zone.domain();
    List<RRset> live =
        List.copyOf(rows.copyRRsets(new NameAddress(zone.generation(), name)).values());
    try {
      return EditMerger.mergeName(
          domain,
          name,
          rows.copyRRsets(new NameAddress(request.generation(), name)).values(),
          live,
          types);
    } catch (InvalidInputException e) {
      conflicts.put(
          name, new Conflict(domain.resolve(name).toString(), String.valueOf(e.getMessage())));
      return new NameRecords(name, live);
    }
  }

  private static @Nullable ImportDifferences omitKeptEdits(
      @Nullable ImportDifferences differences,
      KeptEdits merged,
      EditPage page,
      Set<NameKey> keptNames) {
    if (differences == null || differences.rrsets() == null) {
      return differences;
    }
    List<RRsetChange> rrsets =
        requireNonNull(differences.rrsets()).stream()
            .filter(
                change ->
                    !keptNames.contains(change.name())
                        && !merged.isEdited(change.name(), change.type())
                        && !EditMerger.isEdited(
                            page.getTypesByName().get(change.name()), change.type()))
            .sorted(Comparator.comparing(RRsetChange::name).thenComparingInt(RRsetChange::type))
            .toList();
    return new ImportDifferences(
        differences.comparedVersion(),
        merged.hasAllNames() ? rrsets : null,
        differences.counts(),
        0);
  }

  /** The apex marks the list as complete, even if no name differs. */
  private List<NameKey> listNames(KeptEdits merged, EditPage page) {
    if (differingNames == null || merged.getNames().size() > MAX_LISTED_NAME_COUNT) {
      return List.of();
    }
    SortedSet<NameKey> names = new TreeSet<>(differingNames);
    names.add(NameKey.APEX);
    names.addAll(merged.getNames());
    names.addAll(page.getTypesByName().keySet());
    return names.size() <= MAX_LISTED_NAME_COUNT && merged.hasAllNames()
        ? List.copyOf(names)
        : List.of();
  }
}
