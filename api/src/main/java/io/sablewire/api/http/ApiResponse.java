package io.sablewire.api.http;

/** A status code and a value that is serialized as JSON with snake_case member names. */
public record ApiResponse(int status, Object body) {
  private record VersionBody(long version) {}

  public static ApiResponse ok(Object body) {
    return new ApiResponse(200, body);
  }

  /** Returns the response to a saved write: {@code {"version": version}}. */
  public static ApiResponse ofVersion(int status, long version) {
    return new ApiResponse(status, new VersionBody(version));
  }
}
