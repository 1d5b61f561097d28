package io.sablewire.cli.commands;

import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.ApiRequest;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that tokens and TSIG keys share. */
public abstract sealed class CredentialsCommand {
  /** The {@code tokens} commands. */
  @Command(
      name = "tokens",
      description = "Creates, lists and revokes an account's API tokens. Operators only.")
  public static final class Tokens extends CredentialsCommand {
    public Tokens() {
      super("tokens");
    }
  }

  /** The {@code tsig-keys} commands. */
  @Command(
      name = "tsig-keys",
      description = "Creates, lists and revokes an account's RFC 2136 keys. Operators only.")
  public static final class TsigKeys extends CredentialsCommand {
    public TsigKeys() {
      super("tsig-keys");
    }
  }

  private final String collectionName;

  private CredentialsCommand(String collectionName) {
    this.collectionName = collectionName;
  }

  @Command(
      name = "create",
      description = "Creates a credential and prints its secret, which is never shown again.")
  int createCredential(
      @Mixin SessionOptions options,
      @Parameters(paramLabel = "ACCOUNT") String account,
      @Option(
              names = "--description",
              paramLabel = "TEXT",
              defaultValue = "",
              description = "What the credential is for.")
          String description) {
    return options.runSession(
        session ->
            session
                .printer()
                .printObject(
                    session.fetchJson(
                        new ApiRequest(
                            "POST", getPath(account), Map.of("description", description)))));
  }

  @Command(name = "list", description = "Lists credentials without their secrets.")
  int listCredentials(
      @Mixin SessionOptions options, @Parameters(paramLabel = "ACCOUNT") String account) {
    return options.runSession(
        session ->
            session
                .printer()
                .printRows(
                    session
                        .client()
                        .streamPages(getPath(account), Map.of(), collectionName.replace('-', '_')),
                    "id",
                    "created_at",
                    "description"));
  }

  @Command(name = "revoke", description = "Revokes a credential.")
  int revokeCredential(
      @Mixin SessionOptions options,
      @Parameters(paramLabel = "ACCOUNT") String account,
      @Parameters(paramLabel = "ID") String id) {
    return options.runSession(
        session ->
            session
                .printer()
                .printResult(
                    session.fetchJson(
                        new ApiRequest(
                            "DELETE",
                            getPath(account) + "/" + ApiClient.escapePathSegment(id),
                            null)),
                    "Revoked " + id));
  }

  private String getPath(String account) {
    return AccountsCommand.PATH + "/" + ApiClient.escapePathSegment(account) + "/" + collectionName;
  }
}
