package io.sablewire.store;

/**
 * How many edge nodes serve a log position.
 *
 * @param isInSync whether every reachable node, and at least one, serves it
 * @param unreachableCount the known nodes that are not connected to the tree, or answer no queries
 */
public record SyncStatus(boolean isInSync, int inSyncCount, int totalCount, int unreachableCount) {}
