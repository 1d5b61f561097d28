package io.sablewire.cli.commands;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.ApiRequest;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code dnssec} commands. */
@Command(name = "dnssec", description = "Signs a zone, and manages its keys.")
public final class DnssecCommand {

  @Command(
      name = "show",
      description = "Shows the state, the DS records for the parent and the keys.")
  int showKeys(
      @Mixin SessionOptions options,
      @Parameters(paramLabel = "ZONE", description = Session.ZONE_DESCRIPTION) String zone) {
    return options.runSession(
        session -> {
          String path = formatPath(session.findZone(zone).getId());
          session.printer().printObject(session.fetchJson(ApiRequest.get(path)));
        });
  }

  @Command(
      name = "enable",
      description = "Signs the zone. Then give the parent the DS of 'dnssec show'.")
  int enableSigning(
      @Mixin SessionOptions options,
      @Mixin WaitOptions wait,
      @Parameters(paramLabel = "ZONE", description = Session.ZONE_DESCRIPTION) String zone) {
    return switchSigning(options, wait, zone, true);
  }

  @Command(
      name = "disable",
      description = "Stops signing once the parent's DS is removed and has expired from caches.")
  int disableSigning(
      @Mixin SessionOptions options,
      @Mixin WaitOptions wait,
      @Parameters(paramLabel = "ZONE", description = Session.ZONE_DESCRIPTION) String zone) {
    return switchSigning(options, wait, zone, false);
  }

  @Command(name = "rollover", description = "Starts to replace a key.")
  int startRollover(
      @Mixin SessionOptions options,
      @Mixin WaitOptions wait,
      @Parameters(index = "0", paramLabel = "ZONE", description = Session.ZONE_DESCRIPTION)
          String zone,
      @Parameters(index = "1", paramLabel = "KEY", description = "zsk or ksk.") String key) {
    return postCommand(options, wait, zone, "/rollover", Map.of("key", Ascii.toLowerCase(key)));
  }

  @Command(
      name = "confirm-ds",
      description =
          "States the parent's DS records, so that a KSK rollover or a switch-off continues.")
  int confirmDs(
      @Mixin SessionOptions options,
      @Mixin WaitOptions wait,
      @Parameters(index = "0", paramLabel = "ZONE", description = Session.ZONE_DESCRIPTION)
          String zone,
      @Parameters(
              index = "1..*",
              arity = "0..*",
              paramLabel = "DS",
              description =
                  "Each record that the parent publishes now, in quotes; none if it has none.")
          @Nullable List<String> records) {
    Map<String, ?> body = Map.of("ds", Objects.requireNonNullElse(records, List.of()));
    return postCommand(options, wait, zone, "/confirm-ds", body);
  }

  private static int switchSigning(
      SessionOptions options, WaitOptions wait, String zone, boolean isEnabled) {
    Map<String, ?> body = Map.of("settings", Map.of("dnssec", isEnabled));
    return options.runSession(
        session -> {
          String zoneId = session.findZone(zone).getId();
          session.reportWrite(zoneId, session.client().updateZone(zoneId, body).join(), wait);
        });
  }

  private static int postCommand(
      SessionOptions options, WaitOptions wait, String zone, String suffix, Map<String, ?> body) {
    return options.runSession(
        session -> {
          String zoneId = session.findZone(zone).getId();
          JsonNode reply =
              session.fetchJson(new ApiRequest("POST", formatPath(zoneId) + suffix, body));
          session.reportWrite(zoneId, reply, wait);
        });
  }

  private static String formatPath(String zoneId) {
    return ApiClient.getZonePath(zoneId) + "/dnssec";
  }
}
