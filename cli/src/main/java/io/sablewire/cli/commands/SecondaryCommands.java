package io.sablewire.cli.commands;

import io.sablewire.cli.client.ApiRequest;
import io.sablewire.runtime.UsageException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code zones} commands for secondary zones. */
final class SecondaryCommands {
  private SecondaryCommands() {}

  /** The flags that name a zone's primaries. All of them get the same key. */
  static final class PrimaryOptions {
    @Option(
        names = "--primary",
        paramLabel = "HOST:PORT",
        split = ",",
        description = "Makes the zone a secondary of these servers.")
    List<String> addresses = List.of();

    @Option(
        names = "--key-name",
        paramLabel = "NAME",
        description = "The primaries' TSIG key. Default: none.")
    @Nullable String keyName;

    @Option(names = "--algorithm", paramLabel = "NAME", description = "Default: hmac-sha256.")
    @Nullable String algorithm;

    @Option(
        names = "--secret",
        paramLabel = "BASE64",
        arity = "0..1",
        interactive = true,
        description = "The key's secret; without a value it is read from the terminal.")
    @Nullable String secret;

    /** Returns the member {@code primaries}, or null without {@code --primary}. */
    @Nullable List<Map<String, Object>> createMember() {
      Map<String, Object> key =
          new Fields<>()
              .addField("name", keyName)
              .addField("algorithm", algorithm)
              .addField("secret", secret)
              .toMap();
      if (addresses.isEmpty() && !key.isEmpty()) {
        throw new UsageException("--key-name, --algorithm and --secret need --primary");
      }
      return addresses.isEmpty()
          ? null
          : addresses.stream()
              .map(
                  address ->
                      new Fields<>()
                          .addField("address", address)
                          .addField("tsig", key.isEmpty() ? null : key)
                          .toMap())
              .toList();
    }
  }

  @Command(
      name = "set-primaries",
      description = "Replaces a zone's primaries, which makes it a secondary, or removes them.")
  static final class SetPrimaries implements Callable<Integer> {
    @Mixin SessionOptions options;
    @Mixin WaitOptions wait;
    @Mixin PrimaryOptions primaries;

    @Parameters(paramLabel = "ZONE", description = Session.ZONE_DESCRIPTION)
    String zone;

    @Option(names = "--none", description = "Makes the zone a primary, with its present records.")
    boolean removesPrimaries;

    @Override
    public Integer call() {
      List<Map<String, Object>> member = primaries.createMember();
      if (removesPrimaries == (member != null)) {
        throw new UsageException("Give either --primary or --none");
      }
      return options.runSession(
          session -> {
            String zoneId = session.findZoneId(zone);
            session.reportWrite(
                zoneId,
                session
                    .client()
                    .updateZone(zoneId, Map.of("primaries", member == null ? List.of() : member))
                    .join(),
                wait);
          });
    }
  }

  @Command(
      name = "transfer",
      description = "Refreshes a secondary zone now; zones show has the outcome.")
  static final class Transfer implements Callable<Integer> {
    @Mixin SessionOptions options;

    @Parameters(paramLabel = "ZONE", description = Session.ZONE_DESCRIPTION)
    String zone;

    @Option(
        names = "--full",
        description = "Takes the primary's zone by AXFR, whatever its serial.")
    boolean isFull;

    @Override
    public Integer call() {
      return options.runSession(
          session ->
              session
                  .printer()
                  .printObject(
                      session
                          .fetchJson(
                              new ApiRequest(
                                  "POST",
                                  session.findZone(zone).getPath() + "/transfer",
                                  Map.of("full", isFull)))
                          .required("transfer")));
    }
  }
}
