package io.sablewire.cli.commands;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import io.sablewire.core.model.Setting;
import io.sablewire.runtime.UsageException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code settings} commands. */
@Command(name = "settings", description = "Shows and changes a zone's settings.")
public final class SettingsCommand {
  static final String ASSIGNMENT_DESCRIPTION =
      "For example min_ttl=60, flatten_cnames=true or nameservers=a.example,b.example.";

  @Command(name = "show", description = "Shows every setting, defaults included.")
  int showSettings(
      @Mixin SessionOptions options,
      @Parameters(paramLabel = "ZONE", description = Session.ZONE_DESCRIPTION) String zone) {
    return options.runSession(
        session ->
            session.printer().printObject(session.findZone(zone).json().required("settings")));
  }

  @Command(name = "set", description = "Changes settings atomically.")
  int setSettings(
      @Mixin SessionOptions options,
      @Mixin WaitOptions wait,
      @Parameters(index = "0", paramLabel = "ZONE", description = Session.ZONE_DESCRIPTION)
          String zone,
      @Parameters(
              index = "1..*",
              arity = "1..*",
              paramLabel = "NAME=VALUE",
              description = ASSIGNMENT_DESCRIPTION)
          Map<String, String> assignments) {
    Map<String, ?> body = parseAssignments(assignments);
    return options.runSession(
        session -> {
          String zoneId = session.findZone(zone).getId();
          session.reportWrite(zoneId, session.client().updateZone(zoneId, body).join(), wait);
        });
  }

  /** Returns the request body. A malformed value stays a string, which the API then refuses. */
  static Map<String, ?> parseAssignments(Map<String, String> assignments) {
    return Map.of(
        "settings",
        assignments.entrySet().stream()
            .collect(
                Collectors.toMap(
                    Map.Entry::getKey, entry -> parseValue(entry.getKey(), entry.getValue()))));
  }

  private static Object parseValue(String name, String text) {
    Setting setting =
        Setting.find(name)
            .orElseThrow(
                () ->
                    new UsageException(
                        "Unknown setting %s: expected one of %s", name, List.of(Setting.values())));
    return switch (setting.getFormat()) {
      case SECONDS -> Objects.<Object>requireNonNullElse(Longs.tryParse(text), text);
      case BOOLEAN ->
          Map.<String, Object>of("true", true, "false", false)
              .getOrDefault(Ascii.toLowerCase(text), text);
      case NAME_LIST -> Splitter.on(',').trimResults().splitToList(text);
      case NAME, TEXT -> text;
    };
  }
}
