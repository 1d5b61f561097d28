package io.sablewire.api.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.common.primitives.Longs;
import io.sablewire.api.auth.CredentialCheck;
import io.sablewire.api.auth.Principal;
import io.sablewire.api.write.RetryGuard;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.zonedb.history.Actor;
import io.sablewire.zonedb.write.RequestId;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.net.SocketAddress;
import io.vertx.ext.web.RoutingContext;
import java.net.InetAddress;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** An authenticated request. Its accessors throw {@link ApiException} for invalid input. */
public final class ApiRequest {
  private static final int DEFAULT_PAGE_SIZE = 1000;
  private static final int MAX_PAGE_SIZE = 10_000;
  private static final int MAX_KEY_LENGTH = 255;
  private static final CharSequence IDEMPOTENCY_KEY =
      HttpHeaders.createOptimized("idempotency-key");
  private static final CharSequence DEADLINE = HttpHeaders.createOptimized("sablewire-deadline");

  private final RoutingContext context;
  private final Principal principal;
  private final Buffer body;
  private final long arrivalNanos;

  ApiRequest(RoutingContext context, Principal principal, Buffer body, long arrivalNanos) {
    this.context = context;
    this.principal = principal;
    this.body = body;
    this.arrivalNanos = arrivalNanos;
  }

  public RoutingContext getContext() {
    return context;
  }

  /** Ends the response of a streaming handler. */
  public void sendResponse(ApiResponse response) {
    if (!context.response().closed()) {
      JsonOutput.sendResponse(context.response(), JsonOutput.JSON, response);
    }
  }

  public byte[] getBodyBytes() {
    return body.getBytes();
  }

  public Principal getPrincipal() {
    return principal;
  }

  /** Answers 403 unless the client is the operator. {@code action} completes "can ...". */
  public void requireOperator(String action) {
    if (!principal.isOperator()) {
      throw new ApiException(403, "Only an operator token can " + action);
    }
  }

  public String getPathParameter(String name) {
    return Objects.requireNonNull(context.pathParam(name), name);
  }

  /**
   * Returns the path parameter {@code id}. A zone outside the token's limit looks like a missing
   * one.
   */
  public long getZoneId() {
    Long zoneId = Longs.tryParse(getPathParameter("id"));
    if (zoneId == null || zoneId < 0 || !principal.canAccessZone(zoneId)) {
      throw new ApiException(404, "Zone id=%s does not exist".formatted(getPathParameter("id")));
    }
    return zoneId;
  }

  /**
   * Like {@link #getZoneTarget}, but ignores {@code Idempotency-Key}, for routes whose reply cannot
   * be repeated.
   */
  public ZoneTarget createZoneTarget(long zoneId) {
    return new ZoneTarget(
        zoneId,
        principal.account(),
        getIfMatchVersion(),
        getAbandonmentCheck(),
        createRetryGuard(null));
  }

  /** Returns whether a retry makes a late copy harmless. Other dialects ignore the key. */
  boolean hasOwnRetryGuard() {
    return context.request().headers().contains(IDEMPOTENCY_KEY)
        && context.get(Dialect.CONTEXT_KEY) == null;
  }

  /** Returns a check of whether the client has disconnected. */
  public BooleanSupplier getAbandonmentCheck() {
    return MemoryLease.getLease(context)::isStreamClosed;
  }

  /** Returns the guard of a write with this request's deadlines and credential. */
  public RetryGuard createRetryGuard(@Nullable RequestId requestId) {
    return new RetryGuard(requestId, getDeadlineEpochMillis(), arrivalNanos, identifyClient());
  }

  /** The address is the connection's peer, because a client can forge any header. */
  private CredentialCheck identifyClient() {
    SocketAddress peer = context.request().connection().remoteAddress();
    String address = peer == null ? null : peer.hostAddress();
    return principal
        .credential()
        .withClient(
            address == null ? null : InetAddress.ofLiteral(address),
            context.get(Dialect.CONTEXT_KEY) == null
                ? Actor.Interface.HTTP
                : Actor.Interface.CLOUDFLARE);
  }

  /** Returns the zone in the path, with the client's account and {@code If-Match} as conditions. */
  public ZoneTarget getZoneTarget() {
    long zoneId = getZoneId();
    return new ZoneTarget(
        zoneId,
        principal.account(),
        getIfMatchVersion(),
        getAbandonmentCheck(),
        getRetryGuard(zoneId));
  }

  /** Reads the key and the deadline of a write to {@code zone}, which is an id or a name. */
  public RetryGuard getRetryGuard(Object zone) {
    String key = context.request().getHeader(IDEMPOTENCY_KEY);
    if (key == null) {
      return createRetryGuard(null);
    }
    key = CharMatcher.is('"').trimFrom(key);
    if (key.isEmpty() || key.length() > MAX_KEY_LENGTH) {
      throw new ApiException(
          400,
          "Invalid Idempotency-Key of length=%d: expected 1 to %d characters"
              .formatted(key.length(), MAX_KEY_LENGTH));
    }
    CRC32C checksum = new CRC32C();
    checksum.update((context.request().method().name() + context.request().uri()).getBytes(UTF_8));
    checksum.update(body.getBytes());
    String scope = Strings.nullToEmpty(principal.account()) + '\n' + zone;
    return createRetryGuard(RetryGuard.createRequestId(key, scope, (int) checksum.getValue()));
  }

  private long getDeadlineEpochMillis() {
    String header = context.request().getHeader(DEADLINE);
    if (header == null) {
      return RetryGuard.NO_DEADLINE;
    }
    Long millis = Longs.tryParse(header);
    if (millis == null || millis < 0) {
      throw new ApiException(
          400,
          "Invalid Sablewire-Deadline=%s: expected Unix time in milliseconds".formatted(header));
    }
    return millis;
  }

  private @Nullable Long getIfMatchVersion() {
    String header = context.request().getHeader(HttpHeaders.IF_MATCH);
    if (header == null || header.equals("*")) {
      return null;
    }
    Long version = Longs.tryParse(CharMatcher.is('"').trimFrom(header));
    if (version == null || version < 0) {
      throw new ApiException(400, "Invalid If-Match=%s: expected one version".formatted(header));
    }
    return version;
  }

  /**
   * Parses a path parameter. An {@link IllegalArgumentException} from {@code parser} answers 400.
   */
  public <T> T parsePathParameter(String name, Function<String, T> parser) {
    return parseParameter(name, getPathParameter(name), parser);
  }

  /**
   * Returns the parsed query parameter, or null if it is absent. An empty value, as from an unset
   * variable, answers 400, and so does an {@link IllegalArgumentException} from {@code parser}.
   */
  public <T> @Nullable T getQueryParameter(String name, Function<String, T> parser) {
    if (context.queryParam(name).contains("")) {
      throw new ApiException(
          400, "Query parameter %s is empty; give a value or omit it".formatted(name));
    }
    return getQueryOption(name, parser);
  }

  /** Like {@link #getQueryParameter}, but an empty value counts as absent. Not for filters. */
  public <T> @Nullable T getQueryOption(String name, Function<String, T> parser) {
    List<String> values = context.queryParam(name);
    if (values.size() > 1) {
      throw new ApiException(400, "Query parameter %s is repeated: %s".formatted(name, values));
    }
    if (values.isEmpty() || values.getFirst().isEmpty()) {
      return null;
    }
    return parseParameter(name, values.getFirst(), parser);
  }

  private static <T> T parseParameter(String name, String value, Function<String, T> parser) {
    try {
      return parser.apply(value);
    } catch (IllegalArgumentException e) {
      throw new ApiException(
          400, "Invalid parameter %s=%s: %s".formatted(name, value, e.getMessage()));
    }
  }

  /** Returns the page size: the query parameter {@code limit}. */
  public int getLimit() {
    return getIntegerParameter("limit", 1, MAX_PAGE_SIZE, DEFAULT_PAGE_SIZE);
  }

  public int getIntegerParameter(String name, int minimum, int maximum, int defaultValue) {
    Integer value =
        getQueryOption(
            name,
            text -> {
              Long number = Longs.tryParse(text);
              if (number == null || number < minimum || number > maximum) {
                throw new IllegalArgumentException(
                    "expected an integer from %d to %d".formatted(minimum, maximum));
              }
              return number.intValue();
            });
    return value == null ? defaultValue : value;
  }

  /** Parses the body as a JSON object that has no members other than {@code memberNames}. */
  public JsonInput parseBody(String... memberNames) {
    return JsonInput.parseObject(body.getBytes()).allowOnly(memberNames);
  }

  /** Like {@link #parseBody}, but an empty body counts as an empty object. */
  public JsonInput parseOptionalBody(String... memberNames) {
    return body.length() == 0 ? JsonInput.createEmptyObject() : parseBody(memberNames);
  }
}
