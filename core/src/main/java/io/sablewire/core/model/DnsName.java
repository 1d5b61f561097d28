package io.sablewire.core.model;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Name;
import org.xbill.DNS.TextParseException;

/** An absolute DNS name in lower case. {@code key} is the name relative to the root. */
public record DnsName(NameKey key) implements Comparable<DnsName> {
  public static final DnsName ROOT = new DnsName(NameKey.APEX);

  private static final int MAX_LABEL_LENGTH = 63;

  /** That of a name of 255 bytes in wire format whose key has no escapes. */
  private static final int MAX_KEY_LENGTH = 254;

  /** Parses a fully qualified name, with or without the trailing dot. */
  public static DnsName parse(String text) {
    DnsName plain = tryParsePlain(text);
    if (plain != null) {
      return plain;
    }
    for (int i = 0; i < text.length(); i++) {
      char character = text.charAt(i);
      boolean isEscapedSpace = character == ' ' && i > 0 && text.charAt(i - 1) == '\\';
      if ((character <= ' ' || character > '~') && !isEscapedSpace) {
        throw new InvalidInputException(
            "Invalid name '%s': character U+%04X is not allowed; use an xn-- label or a \\DDD escape"
                .formatted(text, (int) character));
      }
    }
    if (text.isEmpty() || text.equals("@")) {
      throw new InvalidInputException(
          "Invalid name '%s': a fully qualified name is required".formatted(text));
    }
    try {
      return fromName(Name.fromString(text, Name.root));
    } catch (TextParseException e) {
      throw new InvalidInputException("Invalid name " + e.getMessage(), e);
    }
  }

  /** Converts an absolute dnsjava name. */
  public static DnsName fromName(Name name) {
    // Name.toWire takes time cubic in the label count.
    return new DnsName(NameKey.fromWire(name.toWireCanonical(), 0));
  }

  /** Decodes stored RDATA that is one name. */
  public static DnsName fromRdata(Bytes rdata) {
    return new DnsName(NameKey.fromWire(rdata.array(), 0));
  }

  public Name toName() {
    try {
      return new Name(key.toWire());
    } catch (IOException e) {
      throw new InvalidInputException(
          "Invalid name key=%s: %s".formatted(key.bytes(), e.getMessage()), e);
    }
  }

  /** Returns whether this name is {@code ancestor} or lies below it. */
  public boolean isWithin(DnsName ancestor) {
    return key.bytes().startsWith(ancestor.key.bytes());
  }

  /** Returns {@code name} relative to this apex, or throws if it is outside the zone. */
  public NameKey relativize(DnsName name) {
    if (!name.isWithin(this)) {
      throw new InvalidInputException("Name %s is outside the zone %s".formatted(name, this));
    }
    Bytes bytes = name.key.bytes();
    return new NameKey(bytes.slice(key.bytes().length(), bytes.length()));
  }

  public DnsName resolve(NameKey relative) {
    return new DnsName(key.resolve(relative));
  }

  public boolean isRoot() {
    return key.isApex();
  }

  public DnsName getParent() {
    return new DnsName(key.getParent());
  }

  @Override
  public int compareTo(DnsName other) {
    return key.compareTo(other.key);
  }

  /** Returns the presentation format, with the trailing dot. */
  @Override
  public String toString() {
    byte[] bytes = key.bytes().array();
    byte[] text = new byte[bytes.length];
    // Each label keeps its length and its terminator's, so the key's labels are copied in reverse.
    int start = 0;
    for (int i = 0; i < bytes.length; i++) {
      if (bytes[i] == 0 && i > start && i - start <= MAX_LABEL_LENGTH) {
        System.arraycopy(bytes, start, text, bytes.length - i - 1, i - start);
        text[bytes.length - start - 1] = '.';
        start = i + 1;
      } else if (!isPlainCharacter(bytes[i])) {
        break;
      }
    }
    return start == bytes.length && start > 0 && start <= MAX_KEY_LENGTH
        ? new String(text, ISO_8859_1)
        : toName().toString();
  }

  /** Returns whether {@code character} is the same in a key and in the presentation format. */
  private static boolean isPlainCharacter(int character) {
    return (character >= 'a' && character <= 'z')
        || (character >= '0' && character <= '9')
        || character == '-'
        || character == '_';
  }

  /** Returns null unless {@code text} is a valid name of plain characters, as nearly all are. */
  private static @Nullable DnsName tryParsePlain(String text) {
    int keyLength = text.endsWith(".") ? text.length() : text.length() + 1;
    if (keyLength > MAX_KEY_LENGTH) {
      return null;
    }
    byte[] bytes = new byte[keyLength];
    for (int start = 0; start < keyLength; ) {
      int end = text.indexOf('.', start);
      end = end < 0 ? text.length() : end;
      if (end == start || end - start > MAX_LABEL_LENGTH) {
        return null;
      }
      for (int i = start; i < end; i++) {
        if (!isPlainCharacter(text.charAt(i))) {
          return null;
        }
        bytes[keyLength - end - 1 + i - start] = (byte) text.charAt(i);
      }
      start = end + 1;
    }
    return new DnsName(new NameKey(Bytes.wrap(bytes)));
  }
}
