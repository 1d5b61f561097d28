package io.sablewire.cli.commands;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sablewire.cli.client.ApiRequest;
import io.sablewire.cli.client.RRsetEdit;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code explain} commands. */
@Command(
    name = "explain",
    description =
        "Shows the scope that a change would get, why, and the keys that it would write. Saves nothing.")
public final class ExplainCommand {
  @Command(name = "set", description = "Explains 'records set'.")
  int explainReplacement(@Mixin SessionOptions options, @Mixin RecordArguments rrset) {
    return explainEdit(options, rrset, rrset::createReplacement);
  }

  @Command(name = "delete", description = "Explains 'records delete'.")
  int explainDeletion(@Mixin SessionOptions options, @Mixin RRsetArguments rrset) {
    return explainEdit(options, rrset, rrset::createDeletion);
  }

  @Command(name = "settings", description = "Explains 'settings set'.")
  int explainSettings(@Mixin SessionOptions options, @Mixin SettingArguments settings) {
    return explainZoneChange(options, settings.zone, settings.createBody());
  }

  @Command(name = "status", description = "Explains 'zones set-status'.")
  int explainStatus(
      @Mixin SessionOptions options,
      @Parameters(paramLabel = "ZONE", description = Session.ZONE_DESCRIPTION) String zone,
      @Parameters(paramLabel = "STATUS", description = ZonesCommand.STATUS_DESCRIPTION)
          String status,
      @Option(names = "--allow-takeover", description = ZonesCommand.TAKEOVER_DESCRIPTION)
          boolean allowsTakeover) {
    return explainZoneChange(
        options, zone, Map.of("status", status, "allow_takeover", allowsTakeover));
  }

  @Command(name = "rebuild", description = "Explains 'zones rebuild'.")
  int explainRebuild(
      @Mixin SessionOptions options,
      @Parameters(paramLabel = "ZONE", description = Session.ZONE_DESCRIPTION) String zone) {
    return explainZoneChange(options, zone, Map.of("rebuild", true));
  }

  @Command(name = "delete-zone", description = "Explains 'zones delete'.")
  int explainZoneDeletion(
      @Mixin SessionOptions options,
      @Parameters(paramLabel = "ZONE", description = Session.ZONE_DESCRIPTION) String zone) {
    return explainZoneChange(options, zone, Map.of("delete", true));
  }

  private static int explainEdit(
      SessionOptions options,
      RRsetArguments rrset,
      Function<ZoneReference, RRsetEdit> editFactory) {
    return options.runSession(
        session -> {
          ZoneReference zone = rrset.findZone(session);
          printExplanation(session, zone, Map.of("rrsets", List.of(editFactory.apply(zone))));
        });
  }

  private static int explainZoneChange(SessionOptions options, String zone, Map<String, ?> change) {
    return options.runSession(session -> printExplanation(session, session.findZone(zone), change));
  }

  private static void printExplanation(Session session, ZoneReference zone, Map<String, ?> change) {
    JsonNode explanation =
        session.fetchJson(new ApiRequest("POST", zone.getPath() + "/explain", change));
    if (session.printer().printsJson()) {
      session.printer().printObject(explanation);
    } else {
      session.printer().printObject(explanation.<ObjectNode>deepCopy().without("keys"));
      session
          .printer()
          .printRows(explanation.path("keys").valueStream(), "action", "kind", "name", "key");
    }
  }
}
