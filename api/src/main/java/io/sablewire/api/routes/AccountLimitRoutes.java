package io.sablewire.api.routes;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.base.Stopwatch;
import io.sablewire.api.auth.Authenticator;
import io.sablewire.api.http.ApiException;
import io.sablewire.api.http.ApiRequest;
import io.sablewire.api.http.ApiResponse;
import io.sablewire.api.http.JsonInput;
import io.sablewire.api.http.RouteGroup;
import io.sablewire.api.http.Routes;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.query.AccountPolicy;
import io.sablewire.zonedb.query.AccountStore;
import io.sablewire.zonedb.usage.Usage;
import io.sablewire.zonedb.usage.UsageStore;
import io.vertx.core.http.HttpMethod;
import java.sql.SQLException;
import java.time.Duration;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** An account's limits, suspension and usage. */
public record AccountLimitRoutes(
    AccountStore store, Authenticator authenticator, ZoneDatabase database) implements RouteGroup {
  private static final String PATH = "/v1/accounts/:account";

  /** Outlasts the counting of a small backup's zones. */
  private static final Duration COUNT_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration COUNT_POLL_INTERVAL = Duration.ofMillis(250);

  private record LimitsBody(
      @Nullable Long zones, @Nullable Long records, @Nullable Long requestsPerSecond) {}

  private record UsageBody(
      long zones,
      long records,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long uncountedZones) {}

  private record AccountBody(String name, boolean suspended, LimitsBody limits, UsageBody usage) {}

  @Override
  public void registerRoutes(Routes routes) {
    routes.addBlocking(HttpMethod.GET, PATH, this::getAccount);
    routes.addBlocking(HttpMethod.PATCH, PATH, this::updateAccount);
  }

  private ApiResponse getAccount(ApiRequest request) throws SQLException, InterruptedException {
    String name = request.parsePathParameter("account", AccountRoutes::parseIdentifier);
    if (!request.getPrincipal().canAccess(name)) {
      throw createNotFoundError(name);
    }
    request.getPrincipal().requireAllZones("read its account's usage");
    return createResponse(
        name, store.findPolicy(name).orElseThrow(() -> createNotFoundError(name)));
  }

  private ApiResponse updateAccount(ApiRequest request) throws SQLException, InterruptedException {
    request.requireOperator("change an account");
    String name = request.parsePathParameter("account", AccountRoutes::parseIdentifier);
    JsonInput body = request.parseBody("suspended", "limits");
    JsonInput suspended = body.findMember("suspended");
    JsonInput limits = body.findMember("limits");
    if (limits != null) {
      limits.allowOnly("zones", "records", "requests_per_second");
    } else if (body.getObject().has("limits")) {
      throw body.createError("\"limits\" must be an object; set a limit in it to null for none");
    }
    UnaryOperator<AccountPolicy> patch =
        current ->
            new AccountPolicy(
                suspended == null ? current.isSuspended() : suspended.getBoolean(),
                patchLimit(limits, "zones", 0, current.maxZones()),
                patchLimit(limits, "records", 0, current.maxRecords()),
                patchLimit(limits, "requests_per_second", 1, current.maxRequestsPerSecond()));
    AccountPolicy policy =
        store.updatePolicy(name, patch).orElseThrow(() -> createNotFoundError(name));
    authenticator.evictAccount(name);
    return createResponse(name, policy);
  }

  private static @Nullable Long patchLimit(
      @Nullable JsonInput limits, String name, long minimum, @Nullable Long current) {
    if (limits == null || !limits.getObject().has(name)) {
      return current;
    }
    JsonInput limit = limits.findMember(name);
    if (limit == null) {
      return null;
    }
    if (limit.getNonNegativeLong() < minimum) {
      throw limit.createError("expected at least %d, or null for no limit".formatted(minimum));
    }
    return limit.getNonNegativeLong();
  }

  private ApiResponse createResponse(String name, AccountPolicy policy)
      throws SQLException, InterruptedException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    Usage usage = UsageStore.readTotalUsage(database, name);
    while (usage.uncountedZoneCount() > 0 && stopwatch.elapsed().compareTo(COUNT_TIMEOUT) < 0) {
      Thread.sleep(COUNT_POLL_INTERVAL);
      usage = UsageStore.readTotalUsage(database, name);
    }
    return ApiResponse.ok(
        new AccountBody(
            name,
            policy.isSuspended(),
            new LimitsBody(policy.maxZones(), policy.maxRecords(), policy.maxRequestsPerSecond()),
            new UsageBody(
                usage.zoneCount(), Math.max(0, usage.recordCount()), usage.uncountedZoneCount())));
  }

  private static ApiException createNotFoundError(String name) {
    return new ApiException(404, "Account name=%s does not exist".formatted(name));
  }
}
