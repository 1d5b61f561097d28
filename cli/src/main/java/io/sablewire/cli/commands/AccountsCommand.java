package io.sablewire.cli.commands;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Longs;
import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.ApiRequest;
import io.sablewire.runtime.UsageException;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code accounts} commands. */
@Command(name = "accounts", description = "Creates, lists, limits and suspends accounts.")
public final class AccountsCommand {
  private static final String PATH = "/v1/accounts";

  @Command(name = "create", description = "Creates an account. Operators only.")
  int createAccount(@Mixin SessionOptions options, @Parameters(paramLabel = "NAME") String name) {
    return options.runSession(
        session ->
            session
                .printer()
                .printResult(
                    session.fetchJson(new ApiRequest("POST", PATH, Map.of("name", name))),
                    "Created account " + name));
  }

  @Command(name = "list", description = "Lists accounts. Operators only.")
  int listAccounts(@Mixin SessionOptions options) {
    return options.runSession(
        session ->
            session
                .printer()
                .printRows(session.client().streamPages(PATH, Map.of(), "accounts"), "name"));
  }

  @Command(name = "show", description = "Shows an account's limits and usage.")
  int showAccount(@Mixin SessionOptions options, @Parameters(paramLabel = "NAME") String name) {
    return printAccount(options, ApiRequest.get(getPath(name)));
  }

  @Command(
      name = "limit",
      description = "Sets the given limits of an account; 'none' removes one. Operators only.")
  int setLimits(
      @Mixin SessionOptions options,
      @Parameters(paramLabel = "NAME") String name,
      @Option(names = "--zones", paramLabel = "N", description = "Zones of every status.")
          @Nullable String zones,
      @Option(names = "--records", paramLabel = "N", description = "Records in all zones.")
          @Nullable String records,
      @Option(
              names = "--requests-per-second",
              paramLabel = "N",
              description = "Requests a second, on all API nodes together.")
          @Nullable String requestsPerSecond) {
    Map<String, String> texts =
        new Fields<String>()
            .addField("zones", zones)
            .addField("records", records)
            .addField("requests_per_second", requestsPerSecond)
            .toMap();
    if (texts.isEmpty()) {
      throw new UsageException("Give at least one of --zones, --records and --requests-per-second");
    }
    ObjectNode limits = JsonNodeFactory.instance.objectNode();
    texts.forEach((limitName, text) -> limits.put(limitName, parseLimit(limitName, text)));
    return patchAccount(options, name, Map.of("limits", limits));
  }

  @Command(
      name = "suspend",
      description =
          "Refuses all requests of an account. Its zones are still served. Operators only.")
  int suspendAccount(@Mixin SessionOptions options, @Parameters(paramLabel = "NAME") String name) {
    return patchAccount(options, name, Map.of("suspended", true));
  }

  @Command(name = "resume", description = "Ends an account's suspension. Operators only.")
  int resumeAccount(@Mixin SessionOptions options, @Parameters(paramLabel = "NAME") String name) {
    return patchAccount(options, name, Map.of("suspended", false));
  }

  private static @Nullable Long parseLimit(String limitName, String text) {
    Long limit = Longs.tryParse(text);
    if (limit == null && !text.equals("none")) {
      throw new UsageException(
          "Invalid limit %s=%s: expected an integer or 'none'", limitName, text);
    }
    return limit;
  }

  private static int patchAccount(SessionOptions options, String name, Map<String, Object> body) {
    return printAccount(options, new ApiRequest("PATCH", getPath(name), body));
  }

  private static int printAccount(SessionOptions options, ApiRequest request) {
    return options.runSession(session -> session.printer().printObject(session.fetchJson(request)));
  }

  static String getPath(String name) {
    return PATH + "/" + ApiClient.escapePathSegment(name);
  }
}
