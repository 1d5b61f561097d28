package io.sablewire.core.store;

/**
 * A targeted build of several batches. The names that changed in versions ({@code afterVersion},
 * {@code toVersion}] are not all written yet.
 *
 * @param doneNames how many names of the change after {@code afterVersion} are written
 */
public record SplitBuild(long afterVersion, long toVersion, int doneNames) {}
