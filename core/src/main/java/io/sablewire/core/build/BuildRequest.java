package io.sablewire.core.build;

import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.plan.BuildScope;
import io.sablewire.core.plan.ScopeKind;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.core.store.Failure;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The merged work of one domain.
 *
 * @param eventVersion the highest version among the events; 0 without events
 * @param eventToken the history token of {@code eventVersion}; 0 if unknown
 * @param expectedVersion a guess of the store's version of the domain, which lets the database be
 *     read beside the store; empty if the store must be read first
 * @param expectedScopes the first planning pass, by zone id. It only chooses what to read ahead.
 * @param repairScopes what the auditor asks to recompute, by zone id
 * @param steps what stagers ask for, by zone id
 * @param unconfirmedBatches this builder's appended batches whose outcome is unknown, oldest first.
 *     The build continues from the last one, so the guard rejects it if one of them is rejected.
 * @param scanFailure why the scan of a delayed zone fails, if so
 * @param mode applies if the request is alone; a group is always {@link BuildMode#SHARED}
 */
public record BuildRequest(
    DnsName domain,
    long eventVersion,
    long eventToken,
    OptionalLong expectedVersion,
    Map<Long, BuildScope> expectedScopes,
    Map<Long, BuildScope> repairScopes,
    Map<Long, ZoneStep> steps,
    List<EdgeBatch> unconfirmedBatches,
    @Nullable Failure scanFailure,
    BuildMode mode) {
  /** Returns whether this is more than edits of names, as far as the first planning pass knows. */
  boolean mayNeedDomainKey() {
    return expectedVersion.isEmpty()
        || !steps.isEmpty()
        || expectedScopes.values().stream().anyMatch(scope -> scope.kind() != ScopeKind.NAMES);
  }

  /** Returns the highest version that is known to be committed, given the store's. */
  DomainVersion getCommittedVersion(DomainVersion stored) {
    return eventVersion > stored.number() ? new DomainVersion(eventVersion, eventToken) : stored;
  }

  /** Returns a request to bring {@code domain} to at least {@code eventVersion}. */
  public static BuildRequest of(DnsName domain, long eventVersion) {
    return new BuildRequest(
        domain,
        eventVersion,
        0,
        OptionalLong.empty(),
        Map.of(),
        Map.of(),
        Map.of(),
        List.of(),
        null,
        BuildMode.LARGE);
  }
}
