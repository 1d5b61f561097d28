package io.sablewire.cli.commands;

import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.ApiRequest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code sites} commands. */
@Command(name = "sites", description = "Lists, drains and retires edge nodes. Operators only.")
public final class SitesCommand {
  @Command(name = "list", description = "Lists the edge nodes that the roots know.")
  int listSites(@Mixin SessionOptions options) {
    return options.runSession(
        session ->
            session
                .printer()
                .printRows(
                    session
                        .fetchJson(ApiRequest.get("/v1/cluster"))
                        .required("edges")
                        .valueStream(),
                    "name",
                    "parent",
                    "reachable",
                    "serving",
                    "drained",
                    "lag_ms",
                    "data_age_ms"));
  }

  @Command(
      name = "retire",
      description = "Stops counting a stopped relay in change statuses and alerts.")
  int retireSite(@Mixin SessionOptions options, @Parameters(paramLabel = "NAME") String name) {
    return sendRequest(options, "DELETE", formatPath(name), "Retired site " + name);
  }

  @Command(
      name = "drain",
      description = "Makes a node fail /ready, also after a restart. It keeps answering DNS.")
  int drainSite(@Mixin SessionOptions options, @Parameters(paramLabel = "NAME") String name) {
    return sendRequest(options, "PUT", formatPath(name) + "/drain", "Drained site " + name);
  }

  @Command(name = "undrain", description = "Ends the drain of a node.")
  int undrainSite(@Mixin SessionOptions options, @Parameters(paramLabel = "NAME") String name) {
    return sendRequest(options, "DELETE", formatPath(name) + "/drain", "Undrained site " + name);
  }

  private static String formatPath(String name) {
    return "/v1/sites/" + ApiClient.escapePathSegment(name);
  }

  private static int sendRequest(
      SessionOptions options, String method, String path, String message) {
    return options.runSession(
        session ->
            session
                .printer()
                .printResult(session.fetchJson(new ApiRequest(method, path, null)), message));
  }
}
