package io.sablewire.cli.demo;

import static io.sablewire.cli.demo.SignatureValidator.validateAnswer;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.io.IOException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.DClass;
import org.xbill.DNS.DNSKEYRecord;
import org.xbill.DNS.DNSSEC;
import org.xbill.DNS.DSRecord;
import org.xbill.DNS.Name;
import org.xbill.DNS.RRSIGRecord;
import org.xbill.DNS.RRset;
import org.xbill.DNS.Record;
import org.xbill.DNS.Type;

final class SignatureValidatorTest {
  private static final Name ZONE = Name.fromConstantString("large.example.");
  private static final int ALGORITHM = DNSSEC.Algorithm.ECDSAP256SHA256;

  @Test
  void acceptsOnlyAnUnbrokenChain() throws Exception {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    KeyPair pair = generator.generateKeyPair();
    DNSKEYRecord key = new DNSKEYRecord(ZONE, DClass.IN, 60, 257, 3, ALGORITHM, pair.getPublic());
    DSRecord ds = new DSRecord(ZONE, DClass.IN, 60, DNSSEC.Digest.SHA256, key);
    RRset keys = signRecord(key, key, pair);
    RRset answer = signRecord(createAddress("192.0.2.1"), key, pair);
    RRSIGRecord signature = answer.sigs().getFirst();
    assertThat(validateAnswer(ds, keys, answer)).isEqualTo(signature);

    RRset alteredAnswer = new RRset(createAddress("192.0.2.2"), signature);
    assertThatIllegalStateException().isThrownBy(() -> validateAnswer(ds, keys, alteredAnswer));
    assertThatIllegalStateException().isThrownBy(() -> validateAnswer(ds, new RRset(key), answer));
    DSRecord wrongDs =
        new DSRecord(
            ZONE, DClass.IN, 60, ds.getFootprint(), ALGORITHM, ds.getDigestID(), new byte[32]);
    assertThatIllegalStateException().isThrownBy(() -> validateAnswer(wrongDs, keys, answer));
  }

  private static Record createAddress(String address) throws IOException {
    return Record.fromString(ZONE, Type.A, DClass.IN, 60, address, null);
  }

  private static RRset signRecord(Record record, DNSKEYRecord key, KeyPair pair)
      throws DNSSEC.DNSSECException {
    RRset rrset = new RRset(record);
    Instant start = Instant.now().minus(Duration.ofDays(1));
    rrset.addRR(DNSSEC.sign(rrset, key, pair.getPrivate(), start, start.plus(Duration.ofDays(2))));
    return rrset;
  }
}
