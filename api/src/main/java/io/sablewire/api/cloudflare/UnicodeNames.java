package io.sablewire.api.cloudflare;

import com.google.common.base.CharMatcher;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.InvalidInputException;
import java.net.IDN;

/** Converts international names, which Cloudflare's API accepts, to their {@code xn--} form. */
final class UnicodeNames {
  /** IDNA2003, which the JDK implements, and IDNA2008 map these to different names (UTS 46). */
  private static final CharMatcher DEVIATIONS = CharMatcher.anyOf("\u00df\u1e9e\u03c2\u200c\u200d");

  private UnicodeNames() {}

  static DnsName parseName(String text) {
    return DnsName.parse(convertToAscii(text));
  }

  static String convertToAscii(String name) {
    if (CharMatcher.ascii().matchesAllOf(name)) {
      return name;
    }
    int index = DEVIATIONS.indexIn(name);
    if (index >= 0) {
      throw new InvalidInputException(
          "Invalid name '%s': character U+%04X has two ASCII forms; give the name's xn-- form"
              .formatted(name, (int) name.charAt(index)));
    }
    try {
      return IDN.toASCII(name);
    } catch (IllegalArgumentException e) {
      throw new InvalidInputException(
          "Invalid name '%s': it has no ASCII form in IDNA2003; give the name's xn-- form"
              .formatted(name),
          e);
    }
  }
}
