package io.sablewire.benchmarks.system;

import io.sablewire.benchmarks.data.SeededZone;
import io.sablewire.benchmarks.load.ChangeWriter;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;

/** A system under test: Sablewire or a peer. */
public interface Target extends AutoCloseable {
  /** A zone file that the system has accepted. */
  interface AcceptedImport {
    /** Blocks until every replica serves the whole file. */
    void waitUntilVisible();
  }

  /** Returns the DNS addresses of the replicas. */
  List<InetSocketAddress> getDnsAddresses();

  /** Creates the data set's zones, unless they exist. They may not be served yet on return. */
  void seedDataset() throws IOException, InterruptedException;

  /** Creates an additional, empty zone unless it exists. */
  void createZone(SeededZone zone) throws IOException, InterruptedException;

  /** Replaces all records of {@code zone} with those of {@code revision}. */
  AcceptedImport importZone(SeededZone zone, int revision) throws IOException, InterruptedException;

  /** Returns false if an earlier run has left zones of this seed. */
  boolean isFreshData();

  /** Returns whether the writers accept registers that are settings. */
  boolean supportsSettings();

  ChangeWriter openWriter(Duration requestTimeout) throws IOException;

  @Override
  void close() throws IOException;
}
