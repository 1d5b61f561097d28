package io.sablewire.api.dnsupdate;

/** Ends a request with a response code other than NOERROR. */
final class RcodeException extends RuntimeException {
  private final int rcode;

  RcodeException(int rcode, String message) {
    super(message, null, false, false);
    this.rcode = rcode;
  }

  int getRcode() {
    return rcode;
  }
}
