package io.sablewire.zonedb.write;

import io.sablewire.core.model.NameKey;

/** Identifies the {@code rrsets} rows of one name. */
public record NameAddress(long generation, NameKey name) {}
