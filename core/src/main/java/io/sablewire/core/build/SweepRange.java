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
 */
public record SweepRange(
    long zoneId,
    long passId,
    long startVersion,
    long generation,
    DomainVersion scanVersion,
    KeyRange names,
    List<Mutation> mutations,
    long rowsRead) {}
