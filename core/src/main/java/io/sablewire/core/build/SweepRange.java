package io.sablewire.core.build;

import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.store.Mutation;
import java.util.List;

/**
 * The differences that a sweep worker found in one range of names.
 *
 * @param startVersion the sweep's start version, which both reads were at or after
 * @param scanVersion the domain version of the database snapshot
 * @param storedVersion the version of the store that was compared. A later build may write a name
 *     from newer rows than the scan read, even for an older change, if they were changed by hand.
 * @param overlapsSplitBuild whether a split build had yet to write names of earlier versions
 */
public record SweepRange(
    long zoneId,
    long passId,
    long startVersion,
    long generation,
    DomainVersion scanVersion,
    long storedVersion,
    boolean overlapsSplitBuild,
    KeyRange names,
    List<Mutation> mutations,
    long rowsRead,
    RangeUndo undo) {}
