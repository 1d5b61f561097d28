package io.sablewire.core.model;

/** A zone that is not deleted. Its records are the rows of {@code generation}. */
public record Zone(
    long id, DnsName domain, ZoneStatus status, ZoneSettings settings, long generation) {}
