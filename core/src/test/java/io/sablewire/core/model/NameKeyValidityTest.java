package io.sablewire.core.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.util.Random;
import org.junit.jupiter.api.Test;

class NameKeyValidityTest {
  private static final byte[] ALPHABET = {0, 0, 1, 2, 3, 'a', 'A', 'Z', '[', '@', (byte) 0xc1};

  @Test
  void acceptsExactlyTheKeysThatSurviveARoundTripThroughDnsjava() {
    Random random = new Random(1);
    int validCount = 0;
    for (int iteration = 0; iteration < 50_000; iteration++) {
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      for (int labelCount = random.nextInt(6); labelCount > 0; labelCount--) {
        for (int length = random.nextBoolean() ? 1 : random.nextInt(59, 65); length > 0; length--) {
          bytes.write('a');
        }
        for (int count = random.nextInt(-4, 3); count > 0; count--) {
          bytes.write(ALPHABET[random.nextInt(ALPHABET.length)]);
        }
        bytes.write(random.nextInt(50) == 0 ? 1 : 0);
      }
      NameKey key = new NameKey(Bytes.wrap(bytes.toByteArray()));
      assertThat(key.isValid()).as("key=%s", key.bytes()).isEqualTo(survivesRoundTrip(key));
      validCount += key.isValid() ? 1 : 0;
    }
    assertThat(validCount).isBetween(5000, 45_000);
  }

  private static boolean survivesRoundTrip(NameKey key) {
    try {
      return DnsName.fromName(new DnsName(key).toName()).key().equals(key);
    } catch (InvalidInputException | IndexOutOfBoundsException e) {
      return false;
    }
  }
}
