package io.sablewire.api.cloudflare;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.sablewire.api.http.ApiException;
import io.sablewire.api.http.ApiResponse;
import io.sablewire.api.write.SecondaryPolicy;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The body of every JSON response of the Cloudflare v4 API. */
record Envelope(
    boolean success,
    List<Message> errors,
    List<Message> messages,
    @Nullable Object result,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable PageInfo resultInfo) {
  /** Clients compare these texts, as well as the codes. */
  static final String DUPLICATE_RECORD = "An identical record already exists.";

  static final String CNAME_BESIDE_RECORD =
      "An A, AAAA, or CNAME record with that host already exists.";
  static final String RECORD_BESIDE_CNAME = "A CNAME record with that host already exists.";
  static final String MISSING_RECORD = "Record does not exist.";

  record Message(int code, String message) {}

  /**
   * {@code cursor} continues a list that was requested with one; it is empty after the last page.
   */
  record PageInfo(
      long page,
      int perPage,
      int count,
      long totalCount,
      long totalPages,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String cursor) {}

  /** The result of a deletion. */
  record IdResult(String id) {}

  static ApiResponse createResponse(Object result) {
    return createResponse(result, null);
  }

  static ApiResponse createResponse(Object result, @Nullable PageInfo pageInfo) {
    return ApiResponse.ok(new Envelope(true, List.of(), List.of(), result, pageInfo));
  }

  private static int findConflictCode(String message) {
    if (message.startsWith(CNAME_BESIDE_RECORD)) {
      return 81053;
    }
    if (message.startsWith(RECORD_BESIDE_CNAME)) {
      return 81054;
    }
    return message.startsWith(DUPLICATE_RECORD) ? 81058 : 1061;
  }

  /**
   * Converts a native error. Invalid input and conflicts are 400, because SDKs retry a 409. A write
   * to a secondary zone is 409 on every interface.
   */
  static ApiResponse createError(ApiException error) {
    String message = String.valueOf(error.getMessage());
    if (message.startsWith(SecondaryPolicy.READ_ONLY_PREFIX)) {
      return new ApiResponse(
          409, new Envelope(false, List.of(new Message(1004, message)), List.of(), null, null));
    }
    int code =
        switch (error.getStatus()) {
          case 401 -> 9109;
          case 403 -> 10000;
          case 404 -> message.startsWith(MISSING_RECORD) ? 81044 : 7003;
          case 409 -> findConflictCode(message);
          case 429 -> 971;
          default -> error.getStatus() < 500 ? 1004 : 1000;
        };
    int status = error.getStatus() == 409 || error.getStatus() == 422 ? 400 : error.getStatus();
    return new ApiResponse(
        status, new Envelope(false, List.of(new Message(code, message)), List.of(), null, null));
  }
}
