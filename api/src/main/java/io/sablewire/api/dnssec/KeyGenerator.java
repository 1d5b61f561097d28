package io.sablewire.api.dnssec;

import io.sablewire.core.dnssec.KeySet;
import io.sablewire.core.dnssec.ZoneKey;
import io.sablewire.core.model.Bytes;
import io.sablewire.runtime.SecretCipher;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.spec.ECGenParameterSpec;
import java.util.List;
import org.xbill.DNS.DClass;
import org.xbill.DNS.DNSKEYRecord;
import org.xbill.DNS.DNSSEC;
import org.xbill.DNS.Name;

/** Generates key pairs, whose private halves leave this class only encrypted. Thread-safe. */
public record KeyGenerator(SecretCipher cipher, EdgeKeyCheck edgeCheck) {

  KeySet generateKeySet() {
    ZoneKey ksk = generateKey(ZoneKey.KSK_FLAGS, List.of());
    return KeySet.create(ksk, generateKey(ZoneKey.ZSK_FLAGS, List.of(ksk.getKeyTag())));
  }

  ZoneKey generateKey(int flags, List<Integer> usedKeyTags) {
    edgeCheck.checkKeyId(cipher.getPrimaryKeyId());
    while (true) {
      ZoneKey key = generateKey(flags);
      if (!usedKeyTags.contains(key.getKeyTag())) {
        return key;
      }
    }
  }

  private ZoneKey generateKey(int flags) {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      KeyPair pair = generator.generateKeyPair();
      Bytes rdata =
          Bytes.wrap(
              new DNSKEYRecord(
                      Name.root,
                      DClass.IN,
                      0,
                      flags,
                      DNSKEYRecord.Protocol.DNSSEC,
                      ZoneKey.ALGORITHM,
                      pair.getPublic())
                  .rdataToWireCanonical());
      return new ZoneKey(
          rdata,
          Bytes.wrap(
              cipher.encryptSecret(ZoneKey.formatContext(rdata), pair.getPrivate().getEncoded())));
    } catch (GeneralSecurityException | DNSSEC.DNSSECException e) {
      throw new IllegalStateException("Cannot generate an ECDSA P-256 key", e);
    }
  }
}
