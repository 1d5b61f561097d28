package io.sablewire.api.zonefile;

import io.sablewire.core.model.InvalidInputException;

/** An error in a zone file. The message names the line. */
final class ZoneFileException extends InvalidInputException {
  ZoneFileException(long line, String reason) {
    super("Zone file line %d: %s".formatted(line, reason));
  }

  private ZoneFileException(long line, InvalidInputException cause) {
    this(line, String.valueOf(cause.getMessage()));
    initCause(cause);
  }

  /** Adds {@code line} to {@code error}, unless that already names one. */
  static ZoneFileException addLine(long line, InvalidInputException error) {
    return error instanceof ZoneFileException located
        ? located
        : new ZoneFileException(line, error);
  }
}
