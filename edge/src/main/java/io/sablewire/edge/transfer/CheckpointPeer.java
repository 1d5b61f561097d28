package io.sablewire.edge.transfer;

import com.google.common.net.HostAndPort;

/**
 * A node to download a checkpoint from.
 *
 * @param linkDelayMicros the delay to it. Downloads with similar delays are likely near each other
 */
public record CheckpointPeer(HostAndPort address, int linkDelayMicros) {}
