package io.sablewire.cli.commands;

import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.RRsetEdit;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code records} commands. */
@Command(name = "records", description = "Lists and edits a zone's records.")
public final class RecordsCommand {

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

  @Command(name = "aliases", description = "Shows what each ALIAS answers, and why a target fails.")
  int listAliases(
      @Mixin SessionOptions options,
      @Parameters(paramLabel = "ZONE", description = Session.ZONE_DESCRIPTION) String reference) {
    return options.runSession(
        session -> {
          String path = session.findZone(reference).getPath() + "/aliases";
          session
              .printer()
              .printRows(
                  session.client().streamPages(path, Map.of(), "aliases"),
                  "name",
                  "target",
                  "a/state",
                  "a/addresses",
                  "aaaa/state",
                  "aaaa/addresses",
                  "a/error",
                  "aaaa/error");
        });
  }

  @Command(name = "set", description = "Creates an RRset or replaces all its records.")
  int replaceRRset(
      @Mixin SessionOptions options, @Mixin WaitOptions wait, @Mixin RecordArguments rrset) {
    return sendEdit(options, wait, rrset, rrset::createReplacement);
  }

  @Command(name = "add", description = "Adds records to an RRset without losing concurrent edits.")
  int addRecords(
      @Mixin SessionOptions options, @Mixin WaitOptions wait, @Mixin RecordArguments rrset) {
    return sendEdit(options, wait, rrset, rrset::createAddition);
  }

  @Command(name = "delete", description = "Deletes an RRset.")
  int deleteRRset(
      @Mixin SessionOptions options, @Mixin WaitOptions wait, @Mixin RRsetArguments rrset) {
    return sendEdit(options, wait, rrset, rrset::createDeletion);
  }

  private static int sendEdit(
      SessionOptions options,
      WaitOptions wait,
      RRsetArguments rrset,
      Function<ZoneReference, RRsetEdit> editFactory) {
    return options.runSession(
        session -> {
          ZoneReference zone = rrset.findZone(session);
          session.reportWrite(
              zone.getId(),
              session.fetchJson(
                  ApiClient.createEditRequest(zone.getId(), List.of(editFactory.apply(zone)))),
              wait);
        });
  }
}
