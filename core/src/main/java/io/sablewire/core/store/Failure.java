package io.sablewire.core.store;

/**
 * Records that builds of a domain fail. The edge keeps serving the last built version.
 *
 * @param isFork whether the edge holds a history that the database lacks, so that version numbers
 *     do not compare
 */
public record Failure(String reason, boolean isFork) {}
