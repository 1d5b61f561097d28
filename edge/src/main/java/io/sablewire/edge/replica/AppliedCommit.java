package io.sablewire.edge.replica;

import com.google.common.collect.Multiset;
import io.sablewire.core.plan.ScopeKind;
import io.sablewire.core.store.DomainState;
import io.sablewire.store.proto.LogFormat.LogRecord;
import java.util.Collection;

/**
 * The outcome of consecutive frames that became visible together.
 *
 * @param record the last frame's record. The others hold nothing but batches.
 * @param states the new state of each domain with an accepted batch
 * @param newBuilds the scopes of the builds that the accepted batches began
 * @param keyCount the puts, deletes and range deletes of the accepted batches
 * @param stateReadCount how many states the guard read from RocksDB
 */
public record AppliedCommit(
    LogRecord record,
    Collection<DomainState> states,
    Multiset<ScopeKind> newBuilds,
    long keyCount,
    int acceptedCount,
    int rejectedCount,
    int malformedCount,
    int stateReadCount) {}
