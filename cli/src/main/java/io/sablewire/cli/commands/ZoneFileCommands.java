package io.sablewire.cli.commands;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.nio.file.attribute.PosixFilePermission.OWNER_WRITE;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Sets;
import com.google.common.io.ByteSource;
import com.google.common.io.CountingInputStream;
import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.ApiRequest;
import io.sablewire.runtime.UsageException;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.FilterInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Streams zone files to and from the API in constant memory. */
final class ZoneFileCommands {
  private static final String STANDARD_STREAM = "-";

  private ZoneFileCommands() {}

  @Command(
      name = "import",
      description = "Replaces all of a zone's records with those of a zone file.")
  static final class Import implements Callable<Integer> {
    @Mixin private SessionOptions options;
    @Mixin private WaitOptions wait;

    @Parameters(index = "0", paramLabel = "ZONE", description = Session.ZONE_DESCRIPTION)
    private String zone;

    @Parameters(
        index = "1",
        paramLabel = "FILE",
        description = "An RFC 1035 zone file, or - for standard input.")
    private Path file;

    @Option(
        names = "--apex",
        description =
            "Turns the file's SOA and apex NS records into settings instead of skipping them.")
    private boolean importsApex;

    @Option(
        names = "--dry-run",
        description = "Validates the file and counts the changes. Saves nothing.")
    private boolean isDryRun;

    @Option(
        names = "--allow-mass-deletion",
        description = "Confirms an import that removes more than half of the zone's RRsets.")
    private boolean allowsMassDeletion;

    @Option(
        names = "--allow-lossy",
        description =
            "Imports records that cannot be served as the file means them, with a warning for each.")
    private boolean allowsLossy;

    @Option(
        names = "--async",
        description = "Prints the import's id once the file is loaded. It is not saved by then.")
    private boolean isAsync;

    @Override
    public Integer call() {
      if (isAsync && (isDryRun || wait.isEnabled())) {
        throw new UsageException("--async cannot be combined with --dry-run, --wait or --timeout");
      }
      return options.runSession(this::importFile);
    }

    private void importFile(Session session) throws IOException {
      String zoneId = session.findZone(zone).getId();
      boolean isStandardInput = file.toString().equals(STANDARD_STREAM);
      Map<String, String> query =
          new Fields<String>()
              .addField("apex", importsApex ? "import" : null)
              .addField("dry_run", isDryRun ? "true" : null)
              .addField("allow_mass_deletion", allowsMassDeletion ? "true" : null)
              .addField("allow_lossy", allowsLossy ? "true" : null)
              .toMap();
      // A dry run, or an API node of an earlier release, answers with the result at once.
      ApiRequest request =
          ApiClient.createImportRequest(zoneId, query).withHeader("Prefer", "respond-async");
      JsonNode reply;
      try (ProgressBar progressBar = session.progressBar();
          var _ = new ImportJobCommands.LoadProgress(session, zoneId)) {
        ByteSource source = createSource(isStandardInput, progressBar);
        if (!isStandardInput && Files.isRegularFile(file)) {
          reply = session.client().uploadFile(request, source);
        } else {
          try (InputStream input = source.openStream()) {
            reply = session.client().uploadFile(request, input);
          }
        }
      }
      if (reply.has("import_id")) {
        String importId = reply.get("import_id").asText();
        if (isAsync) {
          session
              .printer()
              .printResult(
                  reply,
                  "Import %s is loaded. To follow it: zones import-status %s %1$s --wait"
                      .formatted(importId, zoneId));
          return;
        }
        reply = ImportJobCommands.waitUntilCommitted(session, zoneId, importId).required("result");
      }
      if (!session.printer().printsJson()) {
        printReport(session, reply);
      }
      if (!isDryRun) {
        session.reportWrite(zoneId, reply, wait);
      } else if (session.printer().printsJson()) {
        session.printer().printObject(reply);
      }
    }

    private ByteSource createSource(boolean isStandardInput, ProgressBar progressBar) {
      return new ByteSource() {
        @Override
        public InputStream openStream() throws IOException {
          long totalBytes = isStandardInput ? 0 : file.toFile().length();
          CountingInputStream input =
              new CountingInputStream(
                  isStandardInput ? System.in : new FileInputStream(file.toFile()));
          return new FilterInputStream(input) {
            @Override
            public int read(byte[] buffer, int offset, int length) throws IOException {
              progressBar.drawBytes("uploading", input.getCount(), totalBytes);
              return input.read(buffer, offset, length);
            }
          };
        }
      };
    }

    private void printReport(Session session, JsonNode reply) {
      PrintWriter errors = session.errors();
      for (JsonNode skipped : reply.path("skipped")) {
        errors.printf(
            "skipped: line %s: %s%n",
            skipped.path("line"),
            Printer.formatValue(skipped.path("reason")).replace("?apex=import", "--apex"));
      }
      for (JsonNode warning : reply.path("warnings")) {
        errors.printf(
            "warning: line %s: %s%n",
            warning.path("line"), Printer.formatValue(warning.path("message")));
      }
      session
          .printer()
          .output()
          .printf(
              "%s %s records with %s warnings%nRRsets: %s added, %s changed, %s removed, %s unchanged%n",
              isDryRun ? "Would import" : "Imported",
              reply.path("record_count"),
              reply.path("warning_count"),
              reply.at("/rrsets/added"),
              reply.at("/rrsets/changed"),
              reply.at("/rrsets/removed"),
              reply.at("/rrsets/unchanged"));
      if (reply.path("kept_edit_count").asLong() > 0) {
        session
            .printer()
            .output()
            .printf("Kept the concurrent edits of %s RRsets%n", reply.path("kept_edit_count"));
      }
      for (JsonNode setting : reply.path("kept_settings")) {
        errors.printf("warning: kept the concurrently edited setting %s%n", setting.asText());
      }
      for (JsonNode conflict : reply.path("conflicts")) {
        errors.printf(
            "warning: kept the records of %s, whose edit contradicts the file: %s%n",
            Printer.formatValue(conflict.path("name")),
            Printer.formatValue(conflict.path("reason")));
      }
      if (isDryRun && reply.path("mass_deletion").asBoolean()) {
        errors.println("warning: this import needs --allow-mass-deletion");
      }
    }
  }

  @Command(name = "export", description = "Writes a zone's records as a zone file.")
  static final class Export implements Callable<Integer> {
    @Mixin private SessionOptions options;

    @Parameters(index = "0", paramLabel = "ZONE", description = Session.ZONE_DESCRIPTION)
    private String zone;

    @Parameters(
        index = "1",
        arity = "0..1",
        paramLabel = "FILE",
        defaultValue = STANDARD_STREAM,
        description = "Replaced only after a complete download. Default: standard output.")
    private Path file;

    @Override
    public Integer call() {
      return options.runSession(this::exportFile);
    }

    private void exportFile(Session session) throws IOException {
      String zoneId = session.findZone(zone).getId();
      if (file.toString().equals(STANDARD_STREAM)) {
        // Unlike System.out, this stream reports a full disk or a closed pipe.
        session.client().exportZoneFile(zoneId, new FileOutputStream(FileDescriptor.out));
      } else if (Files.exists(file) && !Files.isRegularFile(file)) {
        downloadFile(session, zoneId, file);
      } else {
        Path destination = Files.exists(file) ? file.toRealPath() : file;
        Path partialFile = Path.of(destination + "." + ProcessHandle.current().pid() + ".partial");
        try {
          try (FileChannel channel = FileChannel.open(partialFile, CREATE, WRITE)) {
            if (Files.exists(destination)) {
              var permissions = Files.getPosixFilePermissions(destination);
              Files.setPosixFilePermissions(
                  partialFile, Sets.union(permissions, Set.of(OWNER_WRITE)));
            }
            downloadFile(session, zoneId, partialFile);
            channel.force(true);
          }
          Files.move(partialFile, destination, StandardCopyOption.ATOMIC_MOVE);
        } finally {
          Files.deleteIfExists(partialFile);
        }
      }
    }

    private static void downloadFile(Session session, String zoneId, Path destination)
        throws IOException {
      try (OutputStream output =
          new FilterOutputStream(new FileOutputStream(destination.toFile())) {
            private long byteCount;

            @Override
            public void write(byte[] buffer, int offset, int length) throws IOException {
              out.write(buffer, offset, length);
              byteCount += length;
              session.progressBar().drawBytes("downloading", byteCount, 0);
            }
          }) {
        session.client().exportZoneFile(zoneId, output);
      }
    }
  }
}
