package io.sablewire.core.store;

/**
 * The names that changed in versions ({@code afterVersion}, {@code toVersion}] are not all written
 * yet.
 */
public record Backlog(long afterVersion, long toVersion) {}
