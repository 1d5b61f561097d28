package io.sablewire.edge.replica;

import io.sablewire.core.store.DomainState;
import io.sablewire.store.proto.LogFormat.LogRecord;
import java.util.Collection;

/**
 * The outcome of one frame.
 *
 * @param states the new state of each domain with an accepted batch
 * @param keyCount the puts, deletes and range deletes of the accepted batches
 */
public record AppliedFrame(
    LogRecord record,
    Collection<DomainState> states,
    int acceptedCount,
    int rejectedCount,
    int malformedCount,
    long keyCount) {}
