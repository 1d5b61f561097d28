package io.sablewire.launcher.local;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --dir} flag. */
public final class DirectoryOption {
  @Option(
      names = "--dir",
      paramLabel = "D",
      defaultValue = "${env:SABLEWIRE_DIR:-" + ClusterFile.DEFAULT_DIRECTORY + "}",
      description = "Cluster directory. Default: SABLEWIRE_DIR or " + ClusterFile.DEFAULT_DIRECTORY)
  Path directory;

  public Path getDirectory() {
    return directory.toAbsolutePath().normalize();
  }

  LocalCluster openCluster() {
    return new LocalCluster(directory);
  }
}
