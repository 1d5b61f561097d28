package io.sablewire.cli.commands;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.sablewire.cli.client.ApiClient;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Lists a zone's history, and reverts to one of its versions. */
final class HistoryCommands {
  private HistoryCommands() {}

  @Command(name = "history", description = "Lists who changed what in a zone, oldest first.")
  static final class History implements Callable<Integer> {
    @Mixin private SessionOptions options;

    @Parameters(
        paramLabel = "ZONE",
        description = "A zone's name or id. A deleted zone needs its id.")
    private String reference;

    @Option(
        names = "--name",
        paramLabel = "NAME",
        description = ZoneReference.NAME_DESCRIPTION + " In a deleted zone it needs its final dot.")
    private @Nullable String name;

    @Option(names = "--type", paramLabel = "TYPE", description = "Only RRsets of this type.")
    private @Nullable String type;

    @Option(names = "--since-version", paramLabel = "VERSION", description = "Only later changes.")
    private @Nullable Long sinceVersion;

    @Override
    public Integer call() {
      return options.runSession(this::listChanges);
    }

    private void listChanges(Session session) {
      String zoneId = session.findZoneId(reference);
      Map<String, String> query =
          new Fields<String>()
              .addField(
                  "name",
                  name == null || name.endsWith(".")
                      ? name
                      : session.findZone(zoneId).qualifyName(name))
              .addField("type", type)
              .addField("since_version", Objects.toString(sinceVersion, null))
              .toMap();
      Printer printer = session.printer();
      session
          .client()
          .streamPages(ApiClient.getZonePath(zoneId) + "/history", query, "changes")
          .takeWhile(_ -> !printer.output().checkError())
          .forEach(change -> printer.printResult(change, formatChange(change)));
    }
  }

  /** Returns a heading, and the differences in the style of a unified diff. */
  private static String formatChange(JsonNode change) {
    StringJoiner lines = new StringJoiner("\n");
    lines.add(
        "version %s  %s  %s  credential=%s address=%s interface=%s"
            .formatted(
                formatMembers(
                    change,
                    "version",
                    "time",
                    "kind",
                    "actor/credential_id",
                    "actor/address",
                    "actor/interface")));
    if (change.hasNonNull("restored_version")) {
      lines.add("  records of version " + change.get("restored_version"));
    }
    if (change.hasNonNull("status")) {
      lines.add(formatTransition("status", change.get("status")));
    }
    change.path("settings").forEachEntry((key, values) -> lines.add(formatTransition(key, values)));
    for (JsonNode rrset : change.path("rrsets")) {
      addRecords(lines, "-", rrset, rrset.path("before"), rrset.path("after"));
      addRecords(lines, "+", rrset, rrset.path("after"), rrset.path("before"));
    }
    if (change.hasNonNull("counts")) {
      lines.add(
          "  %s RRsets added, %s changed, %s removed"
              .formatted(formatMembers(change.get("counts"), "added", "changed", "removed")));
    } else if (!change.hasNonNull("rrsets")) {
      lines.add("  RRsets not listed");
    }
    return lines.toString();
  }

  private static Object[] formatMembers(JsonNode json, String... paths) {
    return Stream.of(paths).map(path -> Printer.formatValue(json.at("/" + path))).toArray();
  }

  private static String formatTransition(String name, JsonNode values) {
    return "  %s: %s -> %s"
        .formatted(
            Printer.formatValue(TextNode.valueOf(name)),
            Printer.formatValue(values.path("before")),
            Printer.formatValue(values.path("after")));
  }

  /** Adds the records of {@code value} that {@code other} lacks, or all if the TTL differs. */
  private static void addRecords(
      StringJoiner lines, String sign, JsonNode rrset, JsonNode value, JsonNode other) {
    Set<JsonNode> common =
        value.path("ttl").equals(other.path("ttl"))
            ? other.path("records").valueStream().collect(Collectors.toSet())
            : Set.of();
    for (JsonNode record : value.path("records")) {
      if (!common.contains(record)) {
        lines.add(
            String.join(
                " ",
                "  " + sign,
                rrset.path("name").asText(),
                value.path("ttl").asText(),
                rrset.path("type").asText(),
                Printer.formatValue(record)));
      }
    }
  }

  @Command(
      name = "revert",
      description = "Gives a zone the records of an earlier version, as a new version.")
  static final class Revert implements Callable<Integer> {
    @Mixin private SessionOptions options;
    @Mixin private WaitOptions wait;

    @Parameters(index = "0", paramLabel = "ZONE", description = Session.ZONE_DESCRIPTION)
    private String reference;

    @Parameters(index = "1", paramLabel = "VERSION", description = "A version in zones history.")
    private long version;

    @Option(
        names = "--allow-mass-deletion",
        description = "Confirms a revert that removes most RRsets.")
    private boolean allowsMassDeletion;

    @Override
    public Integer call() {
      return options.runSession(this::revertZone);
    }

    private void revertZone(Session session) throws IOException {
      String zoneId = session.findZoneId(reference);
      session.reportWrite(
          zoneId, session.client().revertZone(zoneId, version, allowsMassDeletion), wait);
    }
  }
}
