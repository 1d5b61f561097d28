package io.sablewire.api.zonefile;

import io.sablewire.core.model.InvalidInputException;

/** An error in a zone file. The message names the line. */
final class ZoneFileException extends InvalidInputException {
  ZoneFileException(long line, String reason) {
    super("Zone file line %d: %s".formatted(line, reason));
  }

  ZoneFileException(long line, InvalidInputException cause) {
    this(line, String.valueOf(cause.getMessage()));
    initCause(cause);
  }
}
