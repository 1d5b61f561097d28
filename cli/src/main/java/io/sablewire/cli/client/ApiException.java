package io.sablewire.cli.client;

/** An API reply whose status is not 2xx. */
public final class ApiException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final int status;

  ApiException(ApiRequest request, ApiResponse response) {
    super(
        "%s %s failed with status=%d: %s%s"
            .formatted(
                request.method(),
                request.path(),
                response.status(),
                response.getDetail(),
                response.mayHaveDuplicate() ? " (an earlier attempt has an unknown outcome)" : ""));
    this.status = response.status();
  }

  public int getStatus() {
    return status;
  }
}
