package io.sablewire.edge.replication;

import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The nodes that a relay asks when no root answers: its witnesses, and those that it has most
 * recently probed or been probed by. They are only hints, so their file may be lost. Thread-safe.
 */
public final class KnownPeers {
  private static final Logger LOG = LoggerFactory.getLogger(KnownPeers.class);
  static final int MAX_REMEMBERED_COUNT = 12;
  private static final Duration SAVE_INTERVAL = Duration.ofSeconds(2);

  private final List<HostAndPort> witnesses;
  private final SequencedSet<HostAndPort> remembered = new LinkedHashSet<>();

  public KnownPeers(List<HostAndPort> witnesses) {
    this.witnesses = List.copyOf(witnesses);
  }

  /** Ignores an {@code address} that is not {@code HOST:PORT}. */
  synchronized void addPeer(String address) {
    try {
      HostAndPort parsed = HostAndPort.fromString(address);
      if (parsed.hasPort()) {
        remembered.addLast(parsed);
      }
    } catch (IllegalArgumentException e) {
      LOG.debug("Ignoring the peer address={}", address, e);
    }
    if (remembered.size() > MAX_REMEMBERED_COUNT) {
      remembered.removeFirst();
    }
  }

  synchronized List<HostAndPort> listPeers() {
    return Stream.concat(remembered.reversed().stream(), witnesses.stream()).distinct().toList();
  }

  private synchronized List<String> listRemembered() {
    return Lists.transform(List.copyOf(remembered), HostAndPort::toString);
  }

  /** Adds the peers that {@link #runSaves} has left in {@code file}. */
  public void loadPeers(Path file) {
    try {
      Files.readAllLines(file).forEach(this::addPeer);
    } catch (IOException e) {
      LOG.debug("Cannot read the peers in file={}", file, e);
    }
  }

  /** Saves each change of the remembered set, until interrupted. */
  public void runSaves(Path file) throws InterruptedException {
    Set<String> saved = Set.copyOf(listRemembered());
    while (true) {
      Thread.sleep(SAVE_INTERVAL);
      List<String> addresses = listRemembered();
      try {
        if (!saved.equals(Set.copyOf(addresses))) {
          Path temporaryFile = file.resolveSibling(file.getFileName() + ".new");
          Files.move(Files.write(temporaryFile, addresses), file, StandardCopyOption.ATOMIC_MOVE);
          saved = Set.copyOf(addresses);
        }
      } catch (IOException e) {
        LOG.debug("Cannot store the peers in file={}", file, e);
      }
    }
  }
}
