package io.sablewire.checker.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** One line of a history. Times are microseconds from {@link History#readClock}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
public sealed interface Event {
  /** The domain of events that concern the whole run. */
  String NO_DOMAIN = "";

  default String domain() {
    return NO_DOMAIN;
  }

  /** A successful read from one edge node. */
  sealed interface EdgeRead extends Event {
    String node();

    long start();

    long end();

    /** The version that the node reported, or -1 for a DNS answer without a serial. */
    long version();
  }

  enum Outcome {
    SAVED,
    REFUSED,
    UNKNOWN
  }

  /** One attempt of a write. {@code version} and {@code createdZoneId} are set if it was saved. */
  record Write(
      String domain,
      long start,
      long end,
      Operation operation,
      Outcome outcome,
      long version,
      long createdZoneId,
      String detail)
      implements Event {
    public Write withOperation(Operation other) {
      return new Write(domain, start, end, other, outcome, version, createdZoneId, detail);
    }
  }

  /** The {@code changes} row of a version that no reply named, and the start of its import job. */
  record ChangeRow(
      String domain, long version, long zoneId, String signature, @Nullable Long startVersion)
      implements Event {}

  /** The reply to the import with {@code version} had this {@code kept_edit_count}. */
  record KeptEditCount(String domain, long version, long rrsetCount) implements Event {}

  /**
   * The API showed an import job in a new state.
   *
   * @param state {@code staging}, or how the job has ended
   * @param phase empty once the job has ended
   * @param version that of the commit, or 0
   */
  record JobRead(
      String domain,
      long start,
      long end,
      String jobId,
      String state,
      String phase,
      long version,
      String error)
      implements Event {
    public static JobRead parse(String domain, long start, JsonNode job) {
      return new JobRead(
          domain,
          start,
          History.readClock(),
          job.required("import_id").asText(),
          job.required("state").asText(),
          job.path("phase").asText(),
          job.path("version").asLong(),
          job.path("error").toString());
    }

    public boolean hasEnded() {
      return !state.equals("staging");
    }
  }

  /**
   * Hexadecimal keys and values.
   *
   * @param name the only name that was read; null for the whole domain
   * @param quiescent whether input had ended and the node had time to catch up
   */
  record KeyRead(
      String domain,
      String node,
      long start,
      long end,
      long version,
      long sequence,
      long minSequence,
      @Nullable String name,
      boolean quiescent,
      SortedMap<String, String> keys)
      implements EdgeRead {}

  /** All keys of a large domain, as the sum that {@code KeyFormat.hashKeys} computes. */
  record KeyScan(
      String domain, String node, long start, long end, long version, long keyCount, long hash)
      implements EdgeRead {}

  /** {@code zoneId} is 0 if the domain has no owner. */
  record OwnerRead(String domain, String node, long start, long end, long version, long zoneId)
      implements EdgeRead {}

  /**
   * A TXT query, or an SOA query if {@code name} is empty. The answer's serial is in {@code
   * version}, and zeroed in {@code answer}.
   */
  record DnsRead(
      String domain, String node, long start, long end, long version, String name, String answer)
      implements EdgeRead {}

  /**
   * The API reported {@code in_sync}.
   *
   * @param wholeZone whether it did so for the zone, and not for the single change
   * @param excludedCount the edge nodes that it reported as unreachable or did not count
   */
  record SyncClaim(String domain, long end, long version, boolean wholeZone, int excludedCount)
      implements Event {}

  /** The domain's zones as the API lists them after the last write. */
  record DatabaseRead(String domain, long version, List<ZoneState> zones) implements Event {}

  /**
   * An edit on the oversized zone's partition.
   *
   * @param visible when every answering node outside a lost site, and at least one, served it
   * @param complete when every node served it
   */
  record Propagation(long scheduled, long saved, long visible, long complete, boolean duringRebuild)
      implements Event {}

  /** Occurrences of something that shows what the run exercised. */
  record Count(String name, long amount) implements Event {}

  /** A fault, from its injection until its nodes were ready again. */
  record Fault(String kind, String target, long start, long end) implements Event {}

  /** A broken promise. Those that the workload detects itself are part of the history. */
  record Violation(Promise promise, String message) implements Event {}
}
