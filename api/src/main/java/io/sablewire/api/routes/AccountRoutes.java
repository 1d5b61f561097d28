package io.sablewire.api.routes;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.sablewire.api.auth.Authenticator;
import io.sablewire.api.auth.RevocationLog;
import io.sablewire.api.auth.Secrets;
import io.sablewire.api.http.ApiException;
import io.sablewire.api.http.ApiRequest;
import io.sablewire.api.http.ApiResponse;
import io.sablewire.api.http.JsonInput;
import io.sablewire.api.http.RouteGroup;
import io.sablewire.api.http.Routes;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.RecordTypes;
import io.sablewire.zonedb.query.AccountStore;
import io.sablewire.zonedb.query.Credential;
import io.sablewire.zonedb.query.Credential.Kind;
import io.sablewire.zonedb.query.TokenScope;
import io.sablewire.zonedb.query.ZoneQueries;
import io.vertx.core.http.HttpMethod;
import java.sql.SQLException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Accounts, tokens and TSIG keys. All need the operator token, so that a leaked credential cannot
 * create another one that outlives its revocation.
 */
public final class AccountRoutes implements RouteGroup {
  private static final Pattern IDENTIFIER = Pattern.compile("[A-Za-z0-9_][A-Za-z0-9._@:+-]{0,127}");
  private static final Pattern DESCRIPTION = Pattern.compile("[^\\p{Cc}\\p{Cs}]{0,256}");

  private record AccountBody(String name) {}

  /** {@code token} and {@code secret} are only set in the response that creates them. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  private record CredentialBody(
      String id,
      String account,
      String description,
      String createdAt,
      @Nullable Boolean readOnly,
      @Nullable List<String> zoneIds,
      @Nullable List<String> names,
      @Nullable List<String> types,
      @Nullable Boolean transferOnly,
      @Nullable String expiresAt,
      @Nullable String token,
      @Nullable String name,
      @Nullable String algorithm,
      @Nullable String secret) {
    static CredentialBody from(Credential credential, @Nullable String plaintext) {
      boolean isToken = credential.kind() == Kind.TOKEN;
      TokenScope scope = credential.scope();
      return new CredentialBody(
          credential.id(),
          credential.account(),
          credential.description(),
          credential.createdAt().toString(),
          isToken ? scope.isReadOnly() : null,
          formatList(scope.zoneIds(), String::valueOf),
          formatList(scope.names(), String::valueOf),
          formatList(scope.types(), RecordTypes::formatType),
          isToken ? null : scope.isTransferOnly(),
          scope.expiresAt() == null ? null : scope.expiresAt().toString(),
          isToken ? plaintext : null,
          isToken ? null : credential.getKeyName() + ".",
          isToken ? null : credential.identity().algorithm(),
          isToken ? null : plaintext);
    }

    private static <T> @Nullable List<String> formatList(
        Set<T> values, Function<T, String> formatter) {
      return values.isEmpty() ? null : values.stream().map(formatter).toList();
    }
  }

  private final AccountStore store;
  private final Authenticator authenticator;
  private final RevocationLog revocations;
  private final TokenScopeParser scopeParser;

  public AccountRoutes(
      AccountStore store,
      Authenticator authenticator,
      RevocationLog revocations,
      ZoneQueries zones) {
    scopeParser = new TokenScopeParser(zones);
    this.revocations = revocations;
    this.store = store;
    this.authenticator = authenticator;
  }

  public static String parseIdentifier(String text) {
    if (!IDENTIFIER.matcher(text).matches()) {
      throw new IllegalArgumentException(
          "expected 1 to 128 letters, digits or ._@:+- that start with a letter, digit or _");
    }
    return text;
  }

  @Override
  public void registerRoutes(Routes routes) {
    routes.addBlocking(HttpMethod.POST, "/v1/accounts", this::createAccount);
    routes.addBlocking(HttpMethod.GET, "/v1/accounts", this::listAccounts, "cursor", "limit");
    addCredentialRoutes(routes, "/v1/accounts/:account/tokens", Kind.TOKEN, "tokens");
    addCredentialRoutes(routes, "/v1/accounts/:account/tsig-keys", Kind.TSIG_KEY, "tsig_keys");
  }

  private void addCredentialRoutes(Routes routes, String path, Kind kind, String memberName) {
    routes.addBlocking(HttpMethod.POST, path, request -> createCredential(request, kind));
    routes.addBlocking(
        HttpMethod.GET,
        path,
        request -> listCredentials(request, kind, memberName),
        "cursor",
        "limit");
    routes.addBlocking(
        HttpMethod.DELETE, path + "/:id", request -> revokeCredential(request, kind));
  }

  private ApiResponse createAccount(ApiRequest request) throws SQLException {
    request.requireOperator("create an account");
    String name =
        request.parseBody("name").getMember("name").parseText(AccountRoutes::parseIdentifier);
    if (!store.createAccount(name)) {
      throw new ApiException(409, "Account name=%s already exists".formatted(name));
    }
    return new ApiResponse(201, new AccountBody(name));
  }

  private ApiResponse listAccounts(ApiRequest request) throws SQLException {
    request.requireOperator("list accounts");
    List<AccountBody> accounts =
        store.listAccounts(getCursor(request), request.getLimit() + 1).stream()
            .map(AccountBody::new)
            .toList();
    return createPage(request, "accounts", accounts, AccountBody::name);
  }

  private ApiResponse createCredential(ApiRequest request, Kind kind) throws SQLException {
    String account = getAccount(request);
    JsonInput body =
        kind == Kind.TOKEN
            ? request.parseOptionalBody(
                "description", "read_only", "zone_ids", "names", "types", "expires_at")
            : request.parseOptionalBody(
                "description",
                "zone_ids",
                "names",
                "types",
                "transfer_only",
                "name",
                "algorithm",
                "secret");
    JsonInput description = body.findMember("description");
    String plaintext;
    Bytes secret;
    if (kind == Kind.TOKEN) {
      plaintext = Secrets.generateToken();
      secret = Secrets.hashToken(plaintext);
    } else {
      secret = TsigKeyParser.parseOrGenerateSecret(body);
      plaintext = Base64.getEncoder().encodeToString(secret.array());
    }
    Credential credential =
        new Credential(
                Secrets.generateIdentifier(),
                account,
                kind,
                secret,
                description == null ? "" : description.parseText(AccountRoutes::parseDescription),
                Instant.now().truncatedTo(ChronoUnit.SECONDS),
                scopeParser.parseScope(body, account))
            .withIdentity(TsigKeyParser.parseIdentity(body));
    if (!store.addCredential(credential)) {
      throw new ApiException(
          409, "A TSIG key with name=%s already exists".formatted(credential.getKeyName()));
    }
    authenticator.evictCredential(credential);
    return new ApiResponse(201, CredentialBody.from(credential, plaintext));
  }

  private ApiResponse listCredentials(ApiRequest request, Kind kind, String memberName)
      throws SQLException {
    String account = getAccount(request);
    List<Credential> credentials;
    do {
      credentials =
          store.listCredentials(account, kind, getCursor(request), request.getLimit() + 1);
    } while (deleteRevoked(credentials));
    return createPage(
        request,
        memberName,
        credentials.stream().map(credential -> CredentialBody.from(credential, null)).toList(),
        CredentialBody::id);
  }

  /**
   * Deletes the rows that a restore from backup has brought back. Returns whether there were any.
   */
  private boolean deleteRevoked(List<Credential> credentials) throws SQLException {
    List<Credential> revoked = credentials.stream().filter(revocations::isRevoked).toList();
    for (Credential credential : revoked) {
      store.revokeCredential(credential.account(), credential.kind(), credential.id());
    }
    return !revoked.isEmpty();
  }

  private ApiResponse revokeCredential(ApiRequest request, Kind kind)
      throws SQLException, InterruptedException {
    String account = getAccount(request);
    String id = request.parsePathParameter("id", AccountRoutes::parseIdentifier);
    request.parseOptionalBody();
    Optional<Credential> credential = store.revokeCredential(account, kind, id);
    credential.ifPresent(authenticator::evictCredential);
    // Also without a row, because an earlier attempt may have deleted it and then failed here.
    revocations.appendRevocation(account, kind, id);
    if (credential.isEmpty()) {
      throw new ApiException(404, "Account name=%s has no credential id=%s".formatted(account, id));
    }
    return ApiResponse.ok(CredentialBody.from(credential.get(), null));
  }

  private static String getAccount(ApiRequest request) {
    request.requireOperator("manage credentials");
    return request.parsePathParameter("account", AccountRoutes::parseIdentifier);
  }

  private static String getCursor(ApiRequest request) {
    return Objects.requireNonNullElse(
        request.getQueryOption("cursor", AccountRoutes::parseIdentifier), "");
  }

  private static String parseDescription(String text) {
    if (!DESCRIPTION.matcher(text).matches()) {
      throw new IllegalArgumentException(
          "expected at most 256 characters and no control character");
    }
    return text;
  }

  /** {@code items} has one item more than the page size if another page follows. */
  private static <T> ApiResponse createPage(
      ApiRequest request, String memberName, List<T> items, Function<T, String> cursorFunction) {
    List<T> page = items.subList(0, Math.min(request.getLimit(), items.size()));
    Map<String, @Nullable Object> body = new LinkedHashMap<>();
    body.put(memberName, page);
    body.put(
        "next_cursor", page.size() < items.size() ? cursorFunction.apply(page.getLast()) : null);
    return ApiResponse.ok(body);
  }
}
