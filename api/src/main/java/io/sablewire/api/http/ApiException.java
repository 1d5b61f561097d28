package io.sablewire.api.http;

/** Rejects a request. The message becomes the {@code detail} of an RFC 9457 response. */
public final class ApiException extends RuntimeException {
  private final int status;

  public ApiException(int status, String detail) {
    super(detail, null, false, false);
    this.status = status;
  }

  public int getStatus() {
    return status;
  }
}
