package io.sablewire.core.build;

import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.store.Mutation;
import java.util.List;
import java.util.Set;

/**
 * The differences that a sweep worker found in one range of names.
 *
 * @param startVersion the sweep's start version, which both reads were at or after
 * @param scanVersion the domain version of the database snapshot
 * @param oldNames the boundary names of the range's end that have stored keys in the range
 * @param newNames those that have rows in it
 */
public record SweepRange(
    long zoneId,
    long passId,
    long startVersion,
    long generation,
    DomainVersion scanVersion,
    KeyRange names,
    List<Mutation> mutations,
    long rowsRead,
    Set<NameKey> oldNames,
    Set<NameKey> newNames) {}
