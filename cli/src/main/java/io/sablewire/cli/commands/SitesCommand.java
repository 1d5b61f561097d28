package io.sablewire.cli.commands;

import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.ApiRequest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code sites} commands. */
@Command(name = "sites", description = "Lists and retires edge nodes. Operators only.")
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
                    "lag_ms",
                    "data_age_ms"));
  }

  @Command(
      name = "retire",
      description = "Stops counting a stopped relay in change statuses and alerts.")
  int retireSite(@Mixin SessionOptions options, @Parameters(paramLabel = "NAME") String name) {
    return options.runSession(
        session ->
            session
                .printer()
                .printResult(
                    session.fetchJson(
                        new ApiRequest(
                            "DELETE", "/v1/sites/" + ApiClient.escapePathSegment(name), null)),
                    "Retired site " + name));
  }
}
