package io.sablewire.core.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.google.common.base.Ascii;
import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import com.google.common.net.InternetDomainName;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Declares each zone setting once, with the compiler input that it belongs to. */
public enum Setting {
  MIN_TTL(Input.QUERY, Format.SECONDS, "0"),
  FLATTEN_CNAMES(Input.QUERY, Format.BOOLEAN, "false"),
  NAMESERVERS(
      Input.APEX, Format.NAME_LIST, "[\"ns1.sablewire.example.\", \"ns2.sablewire.example.\"]"),
  NS_TTL(Input.APEX, Format.SECONDS, "86400"),
  SOA_MNAME(Input.APEX, Format.NAME, "\"ns1.sablewire.example.\""),
  SOA_RNAME(Input.APEX, Format.NAME, "\"hostmaster.sablewire.example.\""),
  SOA_TTL(Input.APEX, Format.SECONDS, "3600"),
  SOA_REFRESH(Input.APEX, Format.SECONDS, "7200"),
  SOA_RETRY(Input.APEX, Format.SECONDS, "3600"),
  SOA_EXPIRE(Input.APEX, Format.SECONDS, "1209600"),
  SOA_MINIMUM(Input.APEX, Format.SECONDS, "300"),
  SOA_SERIAL(Input.NONE, Format.SERIAL, "0"),
  NOTIFY_TARGETS(Input.NONE, Format.ADDRESS_LIST, "[]"),
  DESCRIPTION(Input.NONE, Format.TEXT, "\"\""),
  /** The client's intent. A write that changes it also changes {@link #DNSSEC_KEYS}. */
  DNSSEC(Input.NONE, Format.BOOLEAN, "false"),
  /** Holds a {@code KeySet}. Clients can neither read nor write it. */
  DNSSEC_KEYS(Input.APEX, Format.KEY_SET, "null"),
  /** The primaries of a secondary zone, with their encrypted keys. Hidden, as are the next two. */
  TRANSFER_PRIMARIES(Input.NONE, Format.ARRAY, "[]"),
  /** Present once a transfer has replaced the records. */
  TRANSFER_LOADED(Input.NONE, Format.BOOLEAN, "false"),
  /** Queries get SERVFAIL: the zone has expired, or is new and awaits its first transfer. */
  TRANSFER_EXPIRED(Input.QUERY, Format.BOOLEAN, "false"),
  /** Hidden. The import or transfer that brought the zone's own signatures has set it. */
  PRESIGNED(Input.QUERY, Format.BOOLEAN, "false");

  public static final int MAX_NAMESERVERS = 32;
  public static final int MAX_ADDRESSES = 16;
  public static final int MAX_TEXT_LENGTH = 1024;

  /** The compiler input that can read a setting. The planner derives the scope from it. */
  public enum Input {
    NONE,
    QUERY,
    APEX
  }

  /** The JSON values that a setting accepts. */
  public enum Format {
    SECONDS("an integer from 0 to 2147483647"),
    SERIAL("an integer from 0 to " + Serials.MAX_SERIAL),
    BOOLEAN("true or false"),
    KEY_SET("an object"),
    ARRAY("an array"),
    NAME("a DNS name"),
    NAME_LIST("an array of 1 to " + MAX_NAMESERVERS + " DNS names"),
    ADDRESS_LIST("an array of at most " + MAX_ADDRESSES + " strings HOST:PORT"),
    TEXT(
        "a string of at most "
            + MAX_TEXT_LENGTH
            + " characters without U+0000 or unpaired surrogates");

    private final String description;

    Format(String description) {
      this.description = description;
    }
  }

  private final Input input;
  private final Format format;
  private final String defaultJson;

  Setting(Input input, Format format, String defaultJson) {
    this.input = input;
    this.format = format;
    this.defaultJson = defaultJson;
  }

  public static Optional<Setting> find(String name) {
    return Labels.findConstant(Setting.class, name);
  }

  /** Returns the settings that clients can read and write. */
  public static List<Setting> listPublic() {
    return Stream.of(values()).filter(Setting::isPublic).toList();
  }

  public boolean isPublic() {
    return switch (this) {
      case DNSSEC_KEYS, TRANSFER_PRIMARIES, TRANSFER_LOADED, TRANSFER_EXPIRED, PRESIGNED -> false;
      default -> true;
    };
  }

  public Input getInput() {
    return input;
  }

  public Format getFormat() {
    return format;
  }

  String getDefaultJson() {
    return defaultJson;
  }

  /** Validates {@code value} and returns it with names in canonical form. */
  public JsonNode normalize(JsonNode value) {
    boolean isValid =
        switch (format) {
          case SECONDS ->
              value.isIntegralNumber() && value.canConvertToInt() && value.intValue() >= 0;
          case SERIAL ->
              value.isIntegralNumber()
                  && value.canConvertToLong()
                  && value.longValue() == Serials.wrapNumber(value.longValue());
          case BOOLEAN -> value.isBoolean();
          case KEY_SET -> value.isObject();
          case ARRAY -> value.isArray();
          case NAME -> value.isTextual();
          case NAME_LIST ->
              value.isArray()
                  && !value.isEmpty()
                  && value.size() <= MAX_NAMESERVERS
                  && value.valueStream().allMatch(JsonNode::isTextual);
          case ADDRESS_LIST ->
              value.isArray()
                  && value.size() <= MAX_ADDRESSES
                  && value.valueStream().allMatch(Setting::isHostAndPort);
          case TEXT ->
              value.isTextual()
                  && value.textValue().codePoints().count() <= MAX_TEXT_LENGTH
                  && value.textValue().indexOf(0) < 0
                  && UTF_8.newEncoder().canEncode(value.textValue());
        };
    if (!isValid) {
      throw new InvalidInputException(
          "Invalid setting %s=%s: expected %s"
              .formatted(this, Ascii.truncate(value.toString(), 100, "..."), format.description));
    }
    return switch (format) {
      case SECONDS, SERIAL, BOOLEAN, KEY_SET, ARRAY, ADDRESS_LIST, TEXT -> value;
      case NAME -> normalizeName(value);
      case NAME_LIST ->
          JsonNodeFactory.instance
              .arrayNode()
              .addAll(value.valueStream().map(this::normalizeName).distinct().toList());
    };
  }

  public static boolean isHostAndPort(JsonNode value) {
    try {
      HostAndPort address = HostAndPort.fromString(value.asText()).requireBracketsForIPv6();
      return address.getPortOrDefault(0) != 0
          && (InetAddresses.isInetAddress(address.getHost())
              || InternetDomainName.isValid(address.getHost()));
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  private JsonNode normalizeName(JsonNode value) {
    try {
      return JsonNodeFactory.instance.textNode(DnsName.parse(value.textValue()).toString());
    } catch (InvalidInputException e) {
      throw new InvalidInputException("Invalid setting %s: %s".formatted(this, e.getMessage()), e);
    }
  }

  @Override
  public String toString() {
    return Labels.getLabel(this);
  }
}
