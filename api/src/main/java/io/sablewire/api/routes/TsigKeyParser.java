package io.sablewire.api.routes;

import com.google.common.base.Ascii;
import io.sablewire.api.auth.Secrets;
import io.sablewire.api.http.JsonInput;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.zonedb.query.TsigIdentity;
import java.util.Base64;
import java.util.List;

/** Reads the members with which an operator stores a key that a partner has chosen. */
final class TsigKeyParser {
  private static final List<String> ALGORITHMS =
      List.of("hmac-sha1", "hmac-sha224", "hmac-sha256", "hmac-sha384", "hmac-sha512");

  /** The largest record and a signature with this name fit in one message. */
  private static final int MAX_NAME_BYTES = 128;

  private static final int MIN_SECRET_BYTES = 16;
  private static final int MAX_SECRET_BYTES = 256;

  private TsigKeyParser() {}

  static TsigIdentity parseIdentity(JsonInput body) {
    JsonInput name = body.findMember("name");
    JsonInput algorithm = body.findMember("algorithm");
    return new TsigIdentity(
        name == null ? null : name.parseText(TsigKeyParser::parseName),
        algorithm == null
            ? TsigIdentity.DEFAULT.algorithm()
            : algorithm.parseText(TsigKeyParser::parseAlgorithm));
  }

  /** Returns the body's secret, or a new one. No error quotes it. */
  static Bytes parseOrGenerateSecret(JsonInput body) {
    JsonInput member = body.findMember("secret");
    if (member == null) {
      return Secrets.generateSecret();
    }
    String text = member.parseText(String::strip);
    try {
      byte[] secret = Base64.getDecoder().decode(text);
      if (secret.length >= MIN_SECRET_BYTES && secret.length <= MAX_SECRET_BYTES) {
        return Bytes.wrap(secret);
      }
    } catch (IllegalArgumentException _) {
      // Reported below.
    }
    throw member.createError(
        "expected %d to %d bytes in base64".formatted(MIN_SECRET_BYTES, MAX_SECRET_BYTES));
  }

  static String parseName(String text) {
    DnsName name = DnsName.parse(text);
    if (name.isRoot() || name.key().toWire().length > MAX_NAME_BYTES) {
      throw new IllegalArgumentException(
          "expected a DNS name of at most %d bytes, other than the root".formatted(MAX_NAME_BYTES));
    }
    return name.key().toString();
  }

  private static String parseAlgorithm(String text) {
    String algorithm = Ascii.toLowerCase(text);
    if (!ALGORITHMS.contains(algorithm)) {
      throw new IllegalArgumentException("expected one of " + ALGORITHMS);
    }
    return algorithm;
  }
}
