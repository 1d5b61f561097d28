package io.sablewire.cli.commands;

import io.sablewire.cli.client.ApiRequest;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code accounts} commands. */
@Command(name = "accounts", description = "Creates and lists accounts. Operators only.")
public final class AccountsCommand {
  static final String PATH = "/v1/accounts";

  @Command(name = "create", description = "Creates an account.")
  int createAccount(@Mixin SessionOptions options, @Parameters(paramLabel = "NAME") String name) {
    return options.runSession(
        session ->
            session
                .printer()
                .printResult(
                    session.fetchJson(new ApiRequest("POST", PATH, Map.of("name", name))),
                    "Created account " + name));
  }

  @Command(name = "list", description = "Lists accounts.")
  int listAccounts(@Mixin SessionOptions options) {
    return options.runSession(
        session ->
            session
                .printer()
                .printRows(session.client().streamPages(PATH, Map.of(), "accounts"), "name"));
  }
}
