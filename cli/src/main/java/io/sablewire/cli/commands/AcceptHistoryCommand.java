package io.sablewire.cli.commands;

import com.fasterxml.jackson.databind.JsonNode;
import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.ApiRequest;
import io.sablewire.runtime.UsageException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code accept-history} command. */
@Command(
    name = "accept-history",
    description =
        "Serves the database's state of a domain whose history has forked, as after a restore from backup. Operators only.")
public final class AcceptHistoryCommand implements Callable<Integer> {
  @Mixin private SessionOptions options;

  @Parameters(paramLabel = "DOMAIN")
  private String domain;

  @Option(
      names = "--yes",
      description = "Confirms that changes which only the edge nodes hold are discarded.")
  private boolean isConfirmed;

  @Override
  public Integer call() {
    if (!isConfirmed) {
      throw new UsageException(
          "This discards the changes to %s that the database has lost: add --yes", domain);
    }
    return options.runSession(
        session -> {
          JsonNode reply =
              session.fetchJson(
                  new ApiRequest(
                      "POST",
                      "/v1/domains/" + ApiClient.escapePathSegment(domain) + "/accept-history",
                      null));
          session
              .printer()
              .printResult(
                  reply,
                  "Domain %s: a full build of version %s is requested"
                      .formatted(domain, reply.required("version")));
        });
  }
}
