package io.sablewire.edge.replica;

import com.google.common.collect.Multiset;
import io.sablewire.core.plan.ScopeKind;
import io.sablewire.core.store.DomainState;
import io.sablewire.store.proto.LogFormat.LogRecord;
import java.util.Collection;

/**
 * The outcome of one frame.
 *
 * @param states the new state of each domain with an accepted batch
 * @param newBuilds the scopes of the builds that the accepted batches began
 * @param keyCount the puts, deletes and range deletes of the accepted batches
 */
public record AppliedFrame(
    LogRecord record,
    Collection<DomainState> states,
    Multiset<ScopeKind> newBuilds,
    int acceptedCount,
    int rejectedCount,
    int malformedCount,
    long keyCount) {}
