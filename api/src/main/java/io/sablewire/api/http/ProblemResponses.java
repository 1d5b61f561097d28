package io.sablewire.api.http;

import com.google.common.base.Throwables;
import io.sablewire.api.write.WriteException;
import io.sablewire.core.model.InvalidInputException;
import io.sablewire.runtime.EncryptionKeyException;
import io.sablewire.runtime.Problems;
import io.sablewire.store.StoreUnavailableException;
import io.sablewire.zonedb.ConnectionShares;
import io.sablewire.zonedb.SqlErrors;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.http.HttpVersion;
import io.vertx.ext.web.RoutingContext;
import io.vertx.ext.web.handler.HttpException;
import java.sql.SQLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Maps exceptions to status codes. Only failures that changed nothing become a 4xx. */
public final class ProblemResponses {
  private static final Logger LOG = LoggerFactory.getLogger(ProblemResponses.class);

  private ProblemResponses() {}

  /** Returns the status code and the client-safe message for {@code failure}. */
  public static ApiException classifyFailure(Throwable failure) {
    for (Throwable cause : Throwables.getCausalChain(failure)) {
      ApiException problem =
          switch (cause) {
            case ApiException e -> e;
            case WriteException e ->
                new ApiException(getStatus(e.getReason()), String.valueOf(e.getMessage()));
            case InvalidInputException e -> new ApiException(422, String.valueOf(e.getMessage()));
            case HttpException e when e.getStatusCode() == 400 ->
                new ApiException(400, "The URL has an invalid percent-encoding");
            case SQLException e when SqlErrors.isTransient(e) ->
                new ApiException(503, "The database is unavailable; retry later");
            case SQLException e when SqlErrors.isSchemaMissing(e) ->
                new ApiException(
                    503, "A database shard has no schema and must be restored; retry later");
            case EncryptionKeyException e -> new ApiException(503, String.valueOf(e.getMessage()));
            case StoreUnavailableException _ ->
                new ApiException(503, "No root edge node is available; retry later");
            default -> null;
          };
      if (problem != null) {
        return problem;
      }
    }
    LOG.error("Unexpected failure of a request", failure);
    return new ApiException(500, "Internal error; the API node's log has the cause");
  }

  static void handleFailure(RoutingContext context) {
    Throwable failure = context.failure();
    if (failure == null) {
      context.next();
      return;
    }
    HttpServerRequest request = context.request();
    // Another method may have saved its change before it ran out of connections.
    ApiException problem =
        request.method().equals(HttpMethod.GET)
                && Throwables.getRootCause(failure) instanceof ConnectionShares.ExhaustedException
            ? new ApiException(429, "Too many reads of this account are in progress; retry later")
            : classifyFailure(failure);
    HttpServerResponse response = context.response();
    if (!response.headWritten()) {
      if (problem.getStatus() == 429 || problem.getStatus() == 503) {
        response.putHeader(HttpHeaders.RETRY_AFTER, "1");
      }
      if (BodyReader.expectsContinue(request) && request.version() != HttpVersion.HTTP_2) {
        // The announced body will not arrive, so the connection cannot carry another request.
        response.putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE);
        context.addEndHandler(_ -> request.connection().close());
      }
    }
    if (!request.isEnded()) {
      // Many clients read the response only after they have sent the whole body.
      request.handler(_ -> {}).resume();
    }
    if (context.get(Dialect.CONTEXT_KEY) instanceof Dialect dialect
        && !response.headWritten()
        && !response.closed()) {
      JsonOutput.sendResponse(response, JsonOutput.JSON, dialect.formatError(problem));
    } else {
      Problems.sendProblem(response, problem.getStatus(), String.valueOf(problem.getMessage()));
    }
  }

  private static int getStatus(WriteException.Reason reason) {
    return switch (reason) {
      case UNAUTHENTICATED -> 401;
      case FORBIDDEN, QUOTA_EXCEEDED -> 403;
      case NOT_FOUND -> 404;
      case CONFLICT, UNCONFIRMED_DELETION, PENDING_EDITS -> 409;
      case PRECONDITION_FAILED -> 412;
      case TOO_LARGE -> 413;
      case INVALID -> 422;
      case OVERLOADED -> 429;
      case UNAVAILABLE, OUTCOME_UNKNOWN -> 503;
    };
  }
}
