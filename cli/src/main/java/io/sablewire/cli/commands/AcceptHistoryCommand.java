package io.sablewire.cli.commands;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.ApiRequest;
import io.sablewire.runtime.UsageException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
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

  @Parameters(paramLabel = "DOMAIN", arity = "0..1")
  private @Nullable String domain;

  @Option(
      names = "--all",
      description = "Accept every forked domain, flagged or not. No other domain changes.")
  private boolean acceptsAll;

  @Option(
      names = "--yes",
      description = "Confirms that changes which only the edge nodes hold are discarded.")
  private boolean isConfirmed;

  @Override
  public Integer call() {
    if (acceptsAll == (domain != null)) {
      throw new UsageException("Give either DOMAIN or --all");
    }
    if (!isConfirmed) {
      throw new UsageException(
          "This discards the changes to %s that the database has lost: add --yes",
          Objects.requireNonNullElse(domain, "all forked domains"));
    }
    String name = domain;
    return options.runSession(
        session -> {
          if (name == null) {
            acceptAllDomains(session);
          } else {
            acceptDomain(session, name);
          }
        });
  }

  private static void acceptDomain(Session session, String name) {
    JsonNode reply =
        session.fetchJson(
            new ApiRequest(
                "POST",
                "/v1/domains/" + ApiClient.escapePathSegment(name) + "/accept-history",
                null));
    session
        .printer()
        .printResult(
            reply,
            "Domain %s: a full build of version %s is requested"
                .formatted(name, reply.required("version")));
  }

  private static void acceptAllDomains(Session session) {
    long domainCount = 0;
    String cursor = null;
    do {
      String query =
          cursor == null ? "" : "?cursor=" + URLEncoder.encode(cursor, StandardCharsets.UTF_8);
      JsonNode page = session.fetchJson(new ApiRequest("POST", "/v1/accept-history" + query, null));
      domainCount += page.required("domains").size();
      cursor = page.path("next_cursor").textValue();
    } while (cursor != null);
    session
        .printer()
        .printResult(
            JsonNodeFactory.instance.objectNode().put("domain_count", domainCount),
            "%d domains had forked; their full builds are requested".formatted(domainCount));
  }
}
