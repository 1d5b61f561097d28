package io.sablewire.api.zonefile;

import picocli.CommandLine.Option;

/** The flags that bound zone file imports. */
public final class ImportOptions {
  @Option(
      names = "--import-threads",
      paramLabel = "COUNT",
      description =
          "Threads that parse zone files. Default: a quarter of the cores, at most 4, and at most"
              + " one for each 256 MiB of heap.")
  int threadCount =
      Math.clamp(
          Math.min(
              Runtime.getRuntime().availableProcessors() / 4,
              Runtime.getRuntime().maxMemory() >> 28),
          1,
          4);

  @Option(
      names = "--import-sort-space-mib",
      paramLabel = "MIB",
      description = "Disk space for sorting all running imports. Default: ${DEFAULT-VALUE}.")
  long sortSpaceMib = 16 << 10;

  @Option(
      names = "--packed-import-records",
      paramLabel = "COUNT",
      description =
          "Store an import of at least this many records in packed segments."
              + " Default: ${DEFAULT-VALUE}.")
  long packedRecordCount = 100_000;
}
