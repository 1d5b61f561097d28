package io.sablewire.launcher.node;

import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.collect.ImmutableList;
import io.sablewire.core.model.Labels;
import java.util.List;

/** What a process does, and the names of the ports on which it listens. */
public enum Role {
  API("client", "admin", "dns-update"),
  BUILDER("admin"),
  EDGE("dns", "admin", "store"),
  /** A Kafka broker, which may also be a controller. */
  LOG("client", "controller"),
  /**
   * PostgreSQL; with standbys, under a failover agent. Nothing listens on the second port, but the
   * ports of existing clusters are counted past it.
   */
  DATABASE("client", "manager"),
  /** An etcd member, which holds the shards' failover records. */
  COORDINATOR("client", "peer");

  private final ImmutableList<String> portNames;

  Role(String... portNames) {
    this.portNames = ImmutableList.copyOf(portNames);
  }

  public List<String> getPortNames() {
    return portNames;
  }

  /** Returns whether the role is one of Sablewire's own programs. */
  public boolean isApplication() {
    return this == API || this == BUILDER || this == EDGE;
  }

  @JsonValue
  @Override
  public String toString() {
    return Labels.getLabel(this);
  }
}
