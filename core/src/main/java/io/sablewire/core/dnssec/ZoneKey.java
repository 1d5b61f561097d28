package io.sablewire.core.dnssec;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.InvalidInputException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.xbill.DNS.DClass;
import org.xbill.DNS.DNSKEYRecord;
import org.xbill.DNS.DNSSEC;
import org.xbill.DNS.DSRecord;
import org.xbill.DNS.Name;
import org.xbill.DNS.Record;
import org.xbill.DNS.Type;

/**
 * An ECDSA P-256 key pair of one zone (RFC 6605).
 *
 * @param dnskeyRdata the public key, as the RDATA of its DNSKEY record
 * @param encryptedPrivateKey the ciphertext of the PKCS #8 encoding, for {@link #formatContext}
 */
public record ZoneKey(Bytes dnskeyRdata, Bytes encryptedPrivateKey) {
  public static final int ALGORITHM = DNSSEC.Algorithm.ECDSAP256SHA256;
  public static final int ZSK_FLAGS = 256;
  public static final int KSK_FLAGS = 257;
  static final int PROTOCOL = 3;
  static final int HEADER_BYTES = 4;
  private static final int RDATA_BYTES = HEADER_BYTES + 64;
  private static final int DS_DIGEST_TYPE_OFFSET = 3;

  public ZoneKey {
    if (dnskeyRdata.length() != RDATA_BYTES) {
      throw new InvalidInputException(
          "Invalid DNSSEC key: its DNSKEY has %d bytes instead of %d"
              .formatted(dnskeyRdata.length(), RDATA_BYTES));
    }
  }

  /** Returns the encryption context, which binds a private key to its public key. */
  public static String formatContext(Bytes dnskeyRdata) {
    return "dnssec-key/" + dnskeyRdata.toHex();
  }

  /** Returns the key tag of any DNSKEY record (RFC 4034 appendix B). */
  public static int computeKeyTag(Bytes dnskeyRdata) {
    return createRecord(Name.root, dnskeyRdata).getFootprint();
  }

  private static DNSKEYRecord createRecord(Name owner, Bytes rdata) {
    return (DNSKEYRecord) Record.newRecord(owner, Type.DNSKEY, DClass.IN, 0, rdata.array());
  }

  public int getKeyTag() {
    return computeKeyTag(dnskeyRdata);
  }

  public boolean isKsk() {
    return ByteBuffer.wrap(dnskeyRdata.array()).getChar() == KSK_FLAGS;
  }

  /** Returns the RDATA of the DS record with a SHA-256 digest. */
  public Bytes computeDs(DnsName domain) {
    return computeDs(domain, dnskeyRdata);
  }

  /** Returns the SHA-256 DS of a key of any algorithm. */
  public static Bytes computeDs(DnsName domain, Bytes dnskeyRdata) {
    return computeDs(domain, dnskeyRdata, DNSSEC.Digest.SHA256);
  }

  private static Bytes computeDs(DnsName domain, Bytes dnskeyRdata, int digestType) {
    Name owner = domain.toName();
    return Bytes.wrap(
        new DSRecord(owner, DClass.IN, 0, digestType, createRecord(owner, dnskeyRdata))
            .rdataToWireCanonical());
  }

  /** Returns whether {@code dsRdata} is a SHA-256 or SHA-384 digest of this key. */
  public boolean matchesDs(DnsName domain, Bytes dsRdata) {
    int digestType =
        dsRdata.length() > DS_DIGEST_TYPE_OFFSET ? dsRdata.array()[DS_DIGEST_TYPE_OFFSET] : 0;
    return (digestType == DNSSEC.Digest.SHA256 || digestType == DNSSEC.Digest.SHA384)
        && dsRdata.equals(computeDs(domain, dnskeyRdata, digestType));
  }

  /** Returns {@code dnskeyRdata}, followed by {@code encryptedPrivateKey}. */
  Bytes encode() {
    return dnskeyRdata.concat(encryptedPrivateKey);
  }

  static ZoneKey decode(Bytes encoded) {
    byte[] bytes = encoded.array();
    return new ZoneKey(
        Bytes.wrap(Arrays.copyOf(bytes, RDATA_BYTES)), encoded.slice(RDATA_BYTES, bytes.length));
  }

  ObjectNode toJson() {
    return JsonNodeFactory.instance
        .objectNode()
        .put("dnskey", dnskeyRdata.toHex())
        .put("encrypted_private_key", encryptedPrivateKey.toHex());
  }

  static ZoneKey parse(JsonNode json) {
    return new ZoneKey(
        Bytes.parseHex(json.path("dnskey").asText()),
        Bytes.parseHex(json.path("encrypted_private_key").asText()));
  }

  @Override
  public String toString() {
    return "ZoneKey[keyTag=%d]".formatted(getKeyTag());
  }
}
