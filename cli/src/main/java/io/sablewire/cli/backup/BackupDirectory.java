package io.sablewire.cli.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.sablewire.launcher.node.JsonFiles;
import io.sablewire.launcher.node.PrivateFiles;
import io.sablewire.runtime.UsageException;
import io.sablewire.zonedb.backup.DatabaseDump;
import io.sablewire.zonedb.backup.ShardDump;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Stream;

/** The files of one backup. {@code SHA256SUMS} covers all others, and is written last. */
record BackupDirectory(Path path) {
  static final int FORMAT_VERSION = 1;

  private static final String MANIFEST_FILE = "manifest.json";
  private static final String CHECKSUM_FILE = "SHA256SUMS";

  /** The content of {@code manifest.json}. {@code revocations} are keys of the Kafka topic. */
  record Manifest(
      int formatVersion, String createdAt, List<ShardDump> shards, Set<String> revocations) {
    long countZones() {
      return shards.stream().mapToLong(ShardDump::zoneCount).sum();
    }
  }

  /** Creates the directory with mode 0700, because the dumps hold all zones and credentials. */
  void createEmpty() throws IOException {
    Files.createDirectories(path);
    try (Stream<Path> entries = Files.list(path)) {
      if (entries.findAny().isPresent()) {
        throw new UsageException("directory=%s is not empty: name a new one for each backup", path);
      }
    }
    Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwx------"));
  }

  /** Completes the backup, whose dumps must be on disk. */
  void writeManifest(Manifest manifest) throws IOException {
    JsonFiles.write(path.resolve(MANIFEST_FILE), manifest);
    StringJoiner lines = new StringJoiner("\n", "", "\n").add(computeChecksumLine(MANIFEST_FILE));
    for (ShardDump dump : manifest.shards()) {
      lines.add(computeChecksumLine(dump.formatFileName()));
    }
    PrivateFiles.write(path.resolve(CHECKSUM_FILE), lines.toString());
    try (FileChannel directory = FileChannel.open(path)) {
      directory.force(true);
    }
  }

  /** Returns the manifest if every file of the backup is intact. */
  Manifest readVerifiedManifest() throws IOException {
    if (!Files.exists(path.resolve(CHECKSUM_FILE))) {
      throw new UsageException(
          "directory=%s is not a complete backup: it has no %s", path, CHECKSUM_FILE);
    }
    List<String> lines = Files.readAllLines(path.resolve(CHECKSUM_FILE), ISO_8859_1);
    verifyFile(MANIFEST_FILE, lines);
    Manifest manifest = JsonFiles.read(path.resolve(MANIFEST_FILE), Manifest.class);
    if (manifest.formatVersion() != FORMAT_VERSION) {
      throw new UsageException(
          "The backup has format_version=%d, but this release reads format_version=%d",
          manifest.formatVersion(), FORMAT_VERSION);
    }
    if (!DatabaseDump.isExactCover(Lists.transform(manifest.shards(), ShardDump::partitions))) {
      throw new UsageException(
          "The backup is incomplete: %s does not list each partition once", MANIFEST_FILE);
    }
    for (ShardDump dump : manifest.shards()) {
      verifyFile(dump.formatFileName(), lines);
    }
    return manifest;
  }

  private void verifyFile(String name, List<String> checksumLines) throws IOException {
    if (!Files.exists(path.resolve(name))) {
      throw new UsageException("The backup is incomplete: file=%s is missing", path.resolve(name));
    }
    if (!checksumLines.contains(computeChecksumLine(name))) {
      throw new UsageException(
          "The backup is damaged: file=%s does not match %s", path.resolve(name), CHECKSUM_FILE);
    }
  }

  private String computeChecksumLine(String name) throws IOException {
    return MoreFiles.asByteSource(path.resolve(name)).hash(Hashing.sha256()) + "  " + name;
  }
}
