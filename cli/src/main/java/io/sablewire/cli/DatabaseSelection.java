package io.sablewire.cli;

import io.sablewire.launcher.local.ClusterFile;
import io.sablewire.launcher.local.DirectoryOption;
import io.sablewire.zonedb.ZoneDatabase;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The flags that select a database: by its URLs, or by a {@code cluster.json}. */
public final class DatabaseSelection {
  @Mixin DirectoryOption directory = new DirectoryOption();

  @Option(
      names = "--database-url",
      paramLabel = "URL",
      description = "A shard's libpq URL, in shard order. Default: those in cluster.json.")
  List<String> urls = new ArrayList<>();

  public boolean hasUrls() {
    return !urls.isEmpty();
  }

  public ClusterFile readCluster() {
    return ClusterFile.read(directory.getDirectory());
  }

  public ZoneDatabase openDatabase() {
    return ZoneDatabase.open(hasUrls() ? urls : readCluster().databaseUrls());
  }
}
