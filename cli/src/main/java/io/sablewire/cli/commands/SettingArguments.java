package io.sablewire.cli.commands;

import com.fasterxml.jackson.databind.node.NullNode;
import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import io.sablewire.core.model.Setting;
import io.sablewire.runtime.UsageException;
import java.util.Map;
import java.util.Objects;
import picocli.CommandLine.Parameters;

/** The arguments that name a zone and assign some of its settings. */
final class SettingArguments {
  @Parameters(index = "0", paramLabel = "ZONE", description = Session.ZONE_DESCRIPTION)
  String zone;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "NAME=VALUE",
      description =
          "For example min_ttl=60, flatten_cnames=true or nameservers=a.example,b.example.")
  private Map<String, String> assignments;

  /** Returns the request body. A malformed value stays a string, which the API then refuses. */
  Map<String, ?> createBody() {
    return Map.of(
        "settings",
        Maps.toMap(
            assignments.keySet(),
            name -> parseValue(name, Objects.requireNonNull(assignments.get(name)))));
  }

  private static Object parseValue(String name, String text) {
    Setting setting =
        Setting.find(name)
            .filter(Setting::isPublic)
            .orElseThrow(
                () ->
                    new UsageException(
                        "Unknown setting %s: expected one of %s", name, Setting.listPublic()));
    if (Ascii.equalsIgnoreCase(text, "null")) {
      return NullNode.getInstance();
    }
    return switch (setting.getFormat()) {
      case SECONDS, SERIAL -> Objects.<Object>requireNonNullElse(Longs.tryParse(text), text);
      case BOOLEAN ->
          Map.<String, Object>of("true", true, "false", false)
              .getOrDefault(Ascii.toLowerCase(text), text);
      case NAME_LIST -> Splitter.on(',').trimResults().splitToList(text);
      case ADDRESS_LIST -> Splitter.on(',').trimResults().omitEmptyStrings().splitToList(text);
      case NAME, TEXT, KEY_SET, ARRAY -> text;
    };
  }
}
