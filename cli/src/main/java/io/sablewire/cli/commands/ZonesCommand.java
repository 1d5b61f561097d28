package io.sablewire.cli.commands;

import com.fasterxml.jackson.databind.JsonNode;
import io.sablewire.cli.client.ApiRequest;
import io.sablewire.runtime.UsageException;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code zones} commands. Import and export are in {@link ZoneFileCommands}. */
@Command(
    name = "zones",
    description = "Creates, inspects, imports, exports and rebuilds zones.",
    subcommands = {
      ZoneFileCommands.Import.class,
      ImportJobCommands.ListJobs.class,
      ImportJobCommands.Status.class,
      ImportJobCommands.Cancel.class,
      ZoneFileCommands.Export.class,
      HistoryCommands.History.class,
      HistoryCommands.Revert.class,
      RollbackCommands.ListPoints.class,
      RollbackCommands.Rollback.class,
      SecondaryCommands.SetPrimaries.class,
      SecondaryCommands.Transfer.class
    })
public final class ZonesCommand {
  static final String STATUS_DESCRIPTION = "pending, active, suspended or moved. Operators only.";
  static final String TAKEOVER_DESCRIPTION =
      "Confirms an activation at or below another account's active or suspended zone.";

  @Command(name = "list", description = "Lists zones.")
  int listZones(
      @Mixin SessionOptions options,
      @Option(names = "--name", paramLabel = "NAME", description = "Only zones with this name.")
          @Nullable String name,
      @Option(
              names = "--account",
              paramLabel = "ACCOUNT",
              description = "Only this account's zones. Operators only.")
          @Nullable String account,
      @Option(
              names = "--build-state",
              paramLabel = "STATE",
              description = "in_sync, pending, delayed or failed.")
          @Nullable String buildState) {
    Map<String, String> query =
        new Fields<String>()
            .addField("name", name)
            .addField("account", account)
            .addField("build_state", buildState)
            .addField("limit", "1000")
            .toMap();
    return options.runSession(
        session ->
            session
                .printer()
                .printRows(
                    session.client().streamPages("/v1/zones", query, "zones"),
                    "id",
                    "name",
                    "account",
                    "status",
                    "version",
                    "build/state"));
  }

  @Command(name = "create", description = "Creates a zone.")
  int createZone(
      @Mixin SessionOptions options,
      @Mixin WaitOptions wait,
      @Mixin SecondaryCommands.PrimaryOptions primaries,
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--account",
              paramLabel = "ACCOUNT",
              description = "The owning account. Operators only.")
          @Nullable String account,
      @Option(
              names = "--status",
              paramLabel = "STATUS",
              description = STATUS_DESCRIPTION + " Default: pending.")
          @Nullable String status,
      @Option(names = "--allow-takeover", description = TAKEOVER_DESCRIPTION)
          boolean allowsTakeover) {
    Map<String, Object> fields =
        new Fields<>()
            .addField("name", name)
            .addField("account", account)
            .addField("status", status)
            .addField("primaries", primaries.createMember())
            .addField("allow_takeover", allowsTakeover)
            .toMap();
    return options.runSession(
        session -> {
          JsonNode zone = session.client().createZone(fields).join();
          session.reportWrite(zone.required("id").asText(), zone, wait);
        });
  }

  @Command(name = "show", description = "Shows a zone with its settings and build state.")
  int showZone(
      @Mixin SessionOptions options,
      @Parameters(paramLabel = "ZONE", description = Session.ZONE_DESCRIPTION) String zone) {
    return options.runSession(
        session -> session.printer().printObject(session.findZone(zone).json()));
  }

  @Command(
      name = "set-status",
      description = "Changes a zone's status. Only an active zone is served.")
  int setStatus(
      @Mixin SessionOptions options,
      @Mixin WaitOptions wait,
      @Parameters(paramLabel = "ZONE", description = Session.ZONE_DESCRIPTION) String zone,
      @Parameters(paramLabel = "STATUS", description = STATUS_DESCRIPTION) String status,
      @Option(names = "--allow-takeover", description = TAKEOVER_DESCRIPTION)
          boolean allowsTakeover) {
    return options.runSession(
        session -> {
          String zoneId = session.findZone(zone).getId();
          session.reportWrite(
              zoneId,
              session
                  .client()
                  .updateZone(zoneId, Map.of("status", status, "allow_takeover", allowsTakeover))
                  .join(),
              wait);
        });
  }

  @Command(name = "delete", description = "Deletes a zone and all its records.")
  int deleteZone(
      @Mixin SessionOptions options,
      @Mixin WaitOptions wait,
      @Parameters(paramLabel = "ZONE", description = Session.ZONE_DESCRIPTION) String zone,
      @Option(names = "--yes", description = "Confirms the deletion.") boolean isConfirmed) {
    if (!isConfirmed) {
      throw new UsageException("This deletes zone %s and all its records: add --yes", zone);
    }
    return sendWrite(options, wait, zone, "DELETE", "");
  }

  @Command(name = "rebuild", description = "Requests a full build.")
  int rebuildZone(
      @Mixin SessionOptions options,
      @Mixin WaitOptions wait,
      @Parameters(paramLabel = "ZONE", description = Session.ZONE_DESCRIPTION) String zone) {
    return sendWrite(options, wait, zone, "POST", "/rebuild");
  }

  private static int sendWrite(
      SessionOptions options,
      WaitOptions wait,
      String reference,
      String method,
      String pathSuffix) {
    return options.runSession(
        session -> {
          ZoneReference zone = session.findZone(reference);
          session.reportWrite(
              zone.getId(),
              session.fetchJson(new ApiRequest(method, zone.getPath() + pathSuffix, null)),
              wait);
        });
  }

  @Command(name = "builds", description = "Lists a zone's recent builds, newest first.")
  int listBuilds(
      @Mixin SessionOptions options,
      @Parameters(paramLabel = "ZONE", description = Session.ZONE_DESCRIPTION) String zone) {
    return options.runSession(
        session ->
            session
                .printer()
                .printRows(
                    session.client().listBuilds(session.findZoneId(zone)).join().valueStream(),
                    "built_at",
                    "from_version",
                    "to_version",
                    "scope",
                    "event_count",
                    "rows_read",
                    "keys_written",
                    "reason"));
  }
}
