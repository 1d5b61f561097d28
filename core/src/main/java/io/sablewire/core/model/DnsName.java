package io.sablewire.core.model;

import java.io.IOException;
import org.xbill.DNS.Name;
import org.xbill.DNS.TextParseException;

/** An absolute DNS name in lower case. {@code key} is the name relative to the root. */
public record DnsName(NameKey key) implements Comparable<DnsName> {
  public static final DnsName ROOT = new DnsName(NameKey.APEX);

  /** Parses a fully qualified name, with or without the trailing dot. */
  public static DnsName parse(String text) {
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
    return toName().toString();
  }
}
