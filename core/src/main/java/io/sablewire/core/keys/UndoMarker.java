package io.sablewire.core.keys;

import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.NameKey;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * Shows that a name was written out of key order, together with the cuts and wildcards above it.
 * Its value is its members, in 1, 2, 1 and 1 bytes.
 *
 * @param encloserLength the key length of the longest of the name and its ancestors that exists in
 *     the database, or {@link #UNKNOWN_LENGTH}
 * @param hasWildcard whether the wildcard of that encloser exists, even if without records
 * @param isNameProbed false if {@code encloserLength} considers only the proper ancestors
 */
public record UndoMarker(Kind kind, int encloserLength, boolean hasWildcard, boolean isNameProbed) {
  public static final int UNKNOWN_LENGTH = -1;

  /** Why the name was written. */
  public enum Kind {
    /** For a split build, a repair or another name's edit. */
    DEPENDENCY,
    EDIT,
    /** An edit that reaches other names only with the sweep or the split build. */
    DELAYED_EDIT,
    /** A delayed edit that removes a cut. */
    CUT_REMOVAL;

    public boolean isDelayed() {
      return this == DELAYED_EDIT || this == CUT_REMOVAL;
    }
  }

  public static UndoMarker decode(Bytes value) {
    ByteBuffer buffer = ByteBuffer.wrap(value.array());
    return new UndoMarker(
        Kind.values()[buffer.get()], buffer.getShort(), buffer.get() != 0, buffer.get() != 0);
  }

  @SuppressWarnings("EnumOrdinal")
  public Bytes encode() {
    return Bytes.wrap(
        ByteBuffer.allocate(5)
            .put((byte) kind.ordinal())
            .putShort((short) encloserLength)
            .put((byte) (hasWildcard ? 1 : 0))
            .put((byte) (isNameProbed ? 1 : 0))
            .array());
  }

  /** Returns whether the marker tells the closest encloser of its name. */
  public boolean isComplete() {
    return isNameProbed && encloserLength != UNKNOWN_LENGTH;
  }

  /**
   * Returns whether {@code name} exists, or nothing if the marker of {@code markedName} does not
   * tell.
   */
  public Optional<Boolean> findExistence(NameKey markedName, NameKey name) {
    if (!isNameProbed && name.equals(markedName)) {
      return Optional.empty();
    }
    if (encloserLength != UNKNOWN_LENGTH && markedName.isWithin(name)) {
      return Optional.of(name.bytes().length() <= encloserLength);
    }
    return name.isWildcard() && name.getParent().bytes().length() == encloserLength
        ? Optional.of(hasWildcard)
        : Optional.empty();
  }
}
