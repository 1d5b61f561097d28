package io.sablewire.benchmarks.peer;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;

/** Configures and controls one DNS server program. Zone files are named {@code DOMAIN + "zone"}. */
sealed interface PeerSoftware permits BindSoftware, KnotSoftware {
  void writeConfiguration(PeerServer server, Collection<String> domains) throws IOException;

  /** Returns the command that runs the server in the foreground. */
  List<String> getStartCommand(PeerServer server);

  void reloadConfiguration(PeerServer server) throws IOException, InterruptedException;

  /** Moves {@code newFile} over the zone's file and starts loading it. */
  void replaceZoneFile(PeerServer primary, String domain, Path newFile)
      throws IOException, InterruptedException;

  static Path getZoneFile(PeerServer server, String domain) {
    return server.getDirectory().resolve(domain + "zone");
  }
}
