package io.sablewire.edge.transfer;

import com.google.common.net.HostAndPort;
import io.sablewire.store.proto.TransferRpc.ExchangeRequest;

/** The caller's end of an {@code Exchange} call. Its methods do not block. */
interface PeerCall {
  /** Opens calls. */
  interface Connector {
    /** The call's replies and its end must be passed to the {@link Swarm} with the call. */
    PeerCall openCall(HostAndPort address);

    /** Makes the next call to {@code address} use a new connection. */
    void discardConnection(HostAndPort address);
  }

  HostAndPort getAddress();

  void sendRequest(ExchangeRequest request);

  void cancelCall();
}
