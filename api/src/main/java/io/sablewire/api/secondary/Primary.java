package io.sablewire.api.secondary;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.net.HostAndPort;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.SecondarySettings;
import io.sablewire.core.model.Setting;
import io.sablewire.core.model.ZoneSettings;
import io.sablewire.runtime.SecretCipher;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.TSIG;

/** A server from which a secondary zone is transferred. */
public record Primary(HostAndPort address, @Nullable Key key) {
  /** A TSIG key. Its secret is encrypted for one address and name, and is in base64. */
  public record Key(String name, String algorithm, String encryptedSecret) {}

  /** Creates a primary with a key, and encrypts {@code secret}. */
  public static Primary createWithKey(
      HostAndPort address, String name, String algorithm, Bytes secret, SecretCipher cipher) {
    byte[] ciphertext = cipher.encryptSecret(formatContext(address, name), secret.array());
    return new Primary(
        address, new Key(name, algorithm, Base64.getEncoder().encodeToString(ciphertext)));
  }

  /** Returns the primaries of a zone; none unless it is a secondary. */
  public static List<Primary> listPrimaries(ZoneSettings settings) {
    return settings
        .getValue(Setting.TRANSFER_PRIMARIES, Setting.Input.NONE)
        .valueStream()
        .map(Primary::parseStored)
        .toList();
  }

  private static Primary parseStored(JsonNode stored) {
    JsonNode key = stored.get("tsig");
    return new Primary(
        HostAndPort.fromString(stored.path("address").asText()),
        key == null
            ? null
            : new Key(
                key.path("name").asText(),
                key.path("algorithm").asText(),
                key.path(SecondarySettings.SECRET_MEMBER).asText()));
  }

  /** Returns an element of the setting {@code transfer_primaries}. */
  public ObjectNode toStoredJson() {
    ObjectNode stored = JsonNodeFactory.instance.objectNode().put("address", address.toString());
    if (key != null) {
      stored
          .putObject("tsig")
          .put("name", key.name())
          .put("algorithm", key.algorithm())
          .put(SecondarySettings.SECRET_MEMBER, key.encryptedSecret());
    }
    return stored;
  }

  public @Nullable TSIG decryptKey(SecretCipher cipher) {
    return key == null
        ? null
        : new TSIG(
            TSIG.algorithmToName(key.algorithm()),
            DnsName.parse(key.name()).toName(),
            cipher.decryptSecret(
                formatContext(address, key.name()),
                Base64.getDecoder().decode(key.encryptedSecret())));
  }

  private static String formatContext(HostAndPort address, String keyName) {
    return "primary-key/" + address + "/" + keyName;
  }
}
