package io.sablewire.cli.demo;

import org.xbill.DNS.DNSKEYRecord;
import org.xbill.DNS.DNSSEC;
import org.xbill.DNS.DSRecord;
import org.xbill.DNS.RRSIGRecord;
import org.xbill.DNS.RRset;

/** Validates an answer from its zone's DS record, like a resolver (RFC 4035 section 5). */
final class SignatureValidator {
  private SignatureValidator() {}

  /**
   * Returns the signature of {@code answer} if a key in {@code keys} made it, and the key that
   * {@code ds} names has signed {@code keys}. Otherwise throws IllegalStateException.
   */
  static RRSIGRecord validateAnswer(DSRecord ds, RRset keys, RRset answer) {
    DNSKEYRecord keySigningKey = findKey(keys, ds.getFootprint());
    if (!new DSRecord(ds.getName(), ds.getDClass(), 0, ds.getDigestID(), keySigningKey)
        .equals(ds)) {
      throw new IllegalStateException("ds=%s is not the digest of its key".formatted(ds));
    }
    verifySignature(keys, keySigningKey);
    if (answer.sigs().isEmpty()) {
      throw new IllegalStateException("answer=%s has no signature".formatted(answer));
    }
    return verifySignature(answer, findKey(keys, answer.sigs().getFirst().getFootprint()));
  }

  private static DNSKEYRecord findKey(RRset keys, int keyTag) {
    return keys.rrs().stream()
        .map(DNSKEYRecord.class::cast)
        .filter(key -> key.getFootprint() == keyTag)
        .findFirst()
        .orElseThrow(() -> new IllegalStateException("No DNSKEY has keyTag=" + keyTag));
  }

  private static RRSIGRecord verifySignature(RRset rrset, DNSKEYRecord key) {
    String message =
        "rrset=%s has no valid signature of keyTag=%d".formatted(rrset, key.getFootprint());
    RRSIGRecord signature =
        rrset.sigs().stream()
            .filter(candidate -> candidate.getFootprint() == key.getFootprint())
            .findFirst()
            .orElseThrow(() -> new IllegalStateException(message));
    try {
      DNSSEC.verify(rrset, signature, key);
      return signature;
    } catch (DNSSEC.DNSSECException e) {
      throw new IllegalStateException(message, e);
    }
  }
}
