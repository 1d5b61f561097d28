package io.sablewire.api.dnsupdate;

/** Ends a request early, with a response code and its reason. */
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
