package io.sablewire.zonedb;

import java.util.List;
import picocli.CommandLine.Option;

/** The command-line options of a node that uses the database. */
public final class DatabaseOptions {
  @Option(
      names = "--database-url",
      required = true,
      paramLabel = "URL",
      description = "A libpq URL that lists all servers of a shard. Repeat it in shard order.")
  private List<String> urls;

  /** Starts to connect, without waiting, as a node of {@code role}. */
  public ZoneDatabase open(String role) {
    return ZoneDatabase.open(urls, role);
  }
}
