package io.sablewire.core.store;

import io.sablewire.core.model.Bytes;

/**
 * One ascending traversal of a sweep, over the name keys below {@code end}.
 *
 * @param firstVersion the oldest change that is unfinished until this pass is complete
 * @param delaysActivation whether the domain key may switch to the zone only after this pass
 */
public record Pass(long firstVersion, Bytes end, boolean delaysActivation) {}
