package io.sablewire.edge.dns;

/** A response needs a new signature, which an overloaded node has no budget for. */
final class SigningLimitException extends RuntimeException {
  private static final long serialVersionUID = 1;

  SigningLimitException() {
    super(null, null, false, false);
  }
}
