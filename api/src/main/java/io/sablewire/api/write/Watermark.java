package io.sablewire.api.write;

/**
 * A transaction of one shard that had committed while a forwarded write's client was still
 * connected. Whatever that client sends after leaving gets a higher transaction id.
 */
public record Watermark(int shardIndex, long transactionId) {}
