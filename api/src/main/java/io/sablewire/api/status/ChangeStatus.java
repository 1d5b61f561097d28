package io.sablewire.api.status;

import io.sablewire.core.store.BuildState;

/** How far one change has propagated. */
public record ChangeStatus(
    BuildState status, int edgesInSync, int edgesTotal, int edgesUnreachable) {}
