package io.sablewire.api.routes;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.net.HostAndPort;
import io.sablewire.api.http.JsonInput;
import io.sablewire.api.secondary.Primary;
import io.sablewire.core.model.Setting;
import io.sablewire.runtime.SecretCipher;
import io.sablewire.runtime.dns.AddressPolicy;
import java.util.stream.Stream;

/** Converts the member {@code primaries} of a zone to hidden settings. No error quotes a secret. */
public record PrimariesParser(AddressPolicy policy, SecretCipher cipher) {
  /**
   * Adds the member, if {@code body} has it, to {@code patch}. An empty list or null makes the zone
   * a primary.
   */
  void addSettings(JsonInput body, ObjectNode patch, boolean isNewZone) {
    if (!body.getObject().has("primaries")) {
      return;
    }
    JsonInput member = body.findMember("primaries");
    JsonNode given = body.getObject().path("primaries");
    if (member != null
        && (!given.isArray()
            || given.size() > Setting.MAX_ADDRESSES
            || !given.valueStream().allMatch(PrimariesParser::hasExpectedStructure))) {
      throw member.createError(
          "expected at most %d objects {address, tsig?: {name, algorithm, secret}} of strings"
              .formatted(Setting.MAX_ADDRESSES));
    }
    if (member != null && !given.isEmpty()) {
      ArrayNode stored = patch.putArray(Setting.TRANSFER_PRIMARIES.toString());
      member.getElements().forEach(element -> stored.add(parsePrimary(element).toStoredJson()));
      if (isNewZone) {
        patch.put(Setting.TRANSFER_EXPIRED.toString(), true);
      }
    } else {
      Stream.of(Setting.TRANSFER_PRIMARIES, Setting.TRANSFER_LOADED, Setting.TRANSFER_EXPIRED)
          .forEach(setting -> patch.putNull(setting.toString()));
    }
  }

  /** The type errors of {@link JsonInput} quote the value. */
  private static boolean hasExpectedStructure(JsonNode primary) {
    JsonNode key = primary.path("tsig");
    return primary.isObject()
        && (!primary.hasNonNull("tsig")
            || (key.isObject() && key.valueStream().allMatch(JsonNode::isTextual)));
  }

  private Primary parsePrimary(JsonInput input) {
    HostAndPort address =
        input.allowOnly("address", "tsig").getMember("address").parseText(this::parseAddress);
    JsonInput key = input.findMember("tsig");
    if (key == null) {
      return new Primary(address, null);
    }
    key.allowOnly("name", "algorithm", "secret");
    var _ = key.getMember("secret");
    return Primary.createWithKey(
        address,
        key.getMember("name").parseText(TsigKeyParser::parseName),
        TsigKeyParser.parseIdentity(key).algorithm(),
        TsigKeyParser.parseOrGenerateSecret(key),
        cipher);
  }

  private HostAndPort parseAddress(String text) {
    if (!Setting.isHostAndPort(TextNode.valueOf(text))) {
      throw new IllegalArgumentException("expected HOST:PORT");
    }
    HostAndPort address = HostAndPort.fromString(text);
    if (!policy.allowsHost(address.getHost())) {
      throw new IllegalArgumentException(
          "%s is not a public address, and the operator has not allowed its network (--allowed-networks)"
              .formatted(text));
    }
    return address;
  }
}
