package io.sablewire.api.secondary;

/** A failure of an exchange with a primary. The zone's owner sees the message. */
class TransferException extends RuntimeException {
  /** The primary was not reached, so another kind of request would fail too. */
  static final class UnreachableException extends TransferException {
    UnreachableException(String message) {
      super(message);
    }
  }

  TransferException(String message) {
    super(message, null, false, false);
  }
}
