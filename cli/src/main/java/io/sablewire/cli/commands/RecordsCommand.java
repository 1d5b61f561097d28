package io.sablewire.cli.commands;

import com.fasterxml.jackson.databind.JsonNode;
import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.ApiRequest;
import io.sablewire.cli.client.ApiResponse;
import io.sablewire.cli.client.RRsetEdit;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code records} commands. */
@Command(name = "records", description = "Lists and edits a zone's records.")
public final class RecordsCommand {
  private static final int MAX_ADD_ATTEMPTS = 10;
  private static final int PRECONDITION_FAILED = 412;

  @Command(name = "list", description = "Lists RRsets in canonical order.")
  int listRRsets(
      @Mixin SessionOptions options,
      @Parameters(paramLabel = "ZONE", description = Session.ZONE_DESCRIPTION) String reference,
      @Option(names = "--name", paramLabel = "NAME", description = ZoneReference.NAME_DESCRIPTION)
          @Nullable String name,
      @Option(names = "--type", paramLabel = "TYPE", description = "Only RRsets of this type.")
          @Nullable String type) {
    return options.runSession(
        session -> {
          ZoneReference zone = session.findZone(reference);
          Fields query =
              new Fields<String>()
                  .addField("name", name == null ? null : zone.qualifyName(name))
                  .addField("type", type)
                  .addField("limit", "1000");
          session
              .printer()
              .printRows(
                  session.client().streamPages(zone.getPath() + "/rrsets", query.toMap(), "rrsets"),
                  "name",
                  "ttl",
                  "type",
                  "records");
        });
  }

  @Command(name = "set", description = "Creates an RRset or replaces all its records.")
  int replaceRRset(
      @Mixin SessionOptions options, @Mixin WaitOptions wait, @Mixin RecordArguments rrset) {
    return options.runSession(
        session -> {
          ZoneReference zone = rrset.findZone(session);
          RRsetEdit edit = rrset.createReplacement(zone, rrset.fetchCurrentPage(session, zone));
          session.reportWrite(
              zone.getId(),
              session.fetchJson(ApiClient.createEditRequest(zone.getId(), List.of(edit))),
              wait);
        });
  }

  @Command(name = "add", description = "Adds records to an RRset without losing concurrent edits.")
  int addRecords(
      @Mixin SessionOptions options, @Mixin WaitOptions wait, @Mixin RecordArguments rrset) {
    return options.runSession(
        session -> {
          ZoneReference zone = rrset.findZone(session);
          for (int attempt = 1; ; attempt++) {
            JsonNode page = rrset.fetchCurrentPage(session, zone);
            ApiRequest request =
                ApiClient.createEditRequest(zone.getId(), List.of(rrset.createAddition(zone, page)))
                    .withHeader("If-Match", page.required("version").asText());
            ApiResponse response = session.client().send(request).join();
            if (response.status() != PRECONDITION_FAILED || attempt == MAX_ADD_ATTEMPTS) {
              session.reportWrite(zone.getId(), response.requireSuccess(request).parseJson(), wait);
              return;
            }
          }
        });
  }

  @Command(name = "delete", description = "Deletes an RRset.")
  int deleteRRset(
      @Mixin SessionOptions options, @Mixin WaitOptions wait, @Mixin RRsetArguments rrset) {
    return options.runSession(
        session -> {
          ZoneReference zone = rrset.findZone(session);
          session.reportWrite(
              zone.getId(),
              session.fetchJson(
                  ApiClient.createEditRequest(zone.getId(), List.of(rrset.createDeletion(zone)))),
              wait);
        });
  }
}
