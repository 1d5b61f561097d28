package io.sablewire.edge.replication;

import com.google.common.net.HostAndPort;

/**
 * A node to download a checkpoint from.
 *
 * @param maxUploadCount the node refuses if it has more large uploads than this
 */
public record CheckpointPeer(HostAndPort address, int maxUploadCount) {
  static CheckpointPeer withoutUploadLimit(HostAndPort address) {
    return new CheckpointPeer(address, Integer.MAX_VALUE);
  }
}
