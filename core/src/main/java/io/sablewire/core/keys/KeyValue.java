package io.sablewire.core.keys;

import io.sablewire.core.model.Bytes;

/** One edge key and its value. */
public record KeyValue(Bytes key, Bytes value) {}
