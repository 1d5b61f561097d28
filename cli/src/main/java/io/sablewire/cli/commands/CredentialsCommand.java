package io.sablewire.cli.commands;

import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.ApiRequest;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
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
      super(
          "tokens",
          "id",
          "created_at",
          "read_only",
          "expires_at",
          "zone_ids",
          "names",
          "types",
          "description");
    }

    @Command(name = "create", description = CREATE_DESCRIPTION)
    int createToken(
        @Mixin SessionOptions options,
        @Parameters(paramLabel = "ACCOUNT") String account,
        @Mixin CommonOptions common,
        @Option(names = "--read-only", description = "Allows only GET requests.")
            boolean isReadOnly,
        @Option(
                names = "--expires-at",
                paramLabel = "TIME",
                description =
                    "When the token expires, such as 2030-01-31T12:00:00Z. Default: never.")
            @Nullable String expiresAt) {
      Map<String, Object> body =
          common
              .toFields()
              .addField("expires_at", expiresAt)
              .addField("read_only", isReadOnly)
              .toMap();
      return submitCredential(options, account, body);
    }
  }

  /** The {@code tsig-keys} commands. */
  @Command(
      name = "tsig-keys",
      description = "Creates, lists and revokes an account's RFC 2136 keys. Operators only.")
  public static final class TsigKeys extends CredentialsCommand {
    public TsigKeys() {
      super(
          "tsig-keys",
          "id",
          "name",
          "created_at",
          "transfer_only",
          "zone_ids",
          "names",
          "types",
          "description");
    }

    @Command(name = "create", description = CREATE_DESCRIPTION)
    int createKey(
        @Mixin SessionOptions options,
        @Parameters(paramLabel = "ACCOUNT") String account,
        @Mixin CommonOptions common,
        @Option(
                names = "--transfer-only",
                description = "Allows only zone transfers and SOA queries.")
            boolean isTransferOnly,
        @Option(
                names = "--key-name",
                paramLabel = "NAME",
                description = "The name of a partner's key. Default: the id.")
            @Nullable String keyName,
        @Option(names = "--algorithm", paramLabel = "NAME", description = "Default: hmac-sha256.")
            @Nullable String algorithm,
        @Option(
                names = "--secret",
                paramLabel = "BASE64",
                arity = "0..1",
                interactive = true,
                description =
                    "The secret of a partner's key; without a value it is read from the terminal. Default: a new one.")
            @Nullable String secret) {
      return submitCredential(
          options,
          account,
          common
              .toFields()
              .addField("transfer_only", isTransferOnly)
              .addField("name", keyName)
              .addField("algorithm", algorithm)
              .addField("secret", secret)
              .toMap());
    }
  }

  static final class CommonOptions {
    @Option(
        names = "--description",
        paramLabel = "TEXT",
        defaultValue = "",
        description = "What the credential is for.")
    String description = "";

    @Option(
        names = "--zone-id",
        paramLabel = "ID",
        split = ",",
        description = "Allows only these zones. Default: all of the account.")
    @Nullable List<String> zoneIds;

    @Option(
        names = "--name",
        paramLabel = "NAME",
        split = ",",
        description =
            "Allows writes only to these names; *.SUFFIX matches all below SUFFIX. Default: all.")
    @Nullable List<String> names;

    @Option(
        names = "--type",
        paramLabel = "TYPE",
        split = ",",
        description = "Allows writes only to these record types. Default: all.")
    @Nullable List<String> types;

    Fields<Object> toFields() {
      return new Fields<>()
          .addField("description", description)
          .addField("zone_ids", zoneIds)
          .addField("names", names)
          .addField("types", types);
    }
  }

  private static final String CREATE_DESCRIPTION =
      "Creates a credential and prints its secret, which is never shown again.";

  private final String collectionName;
  private final String[] columns;

  private CredentialsCommand(String collectionName, String... columns) {
    this.columns = columns;
    this.collectionName = collectionName;
  }

  final int submitCredential(SessionOptions options, String account, Map<String, Object> body) {
    return options.runSession(
        session ->
            session
                .printer()
                .printObject(session.fetchJson(new ApiRequest("POST", getPath(account), body))));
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
                    columns));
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
    return AccountsCommand.getPath(account) + "/" + collectionName;
  }
}
