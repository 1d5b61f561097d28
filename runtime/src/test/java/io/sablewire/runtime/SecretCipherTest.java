package io.sablewire.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecretCipherTest {
  private static final byte[] SECRET = {1, 2, 3, 4};
  private final String keyFile = SecretCipher.generateKeyFile();
  private final SecretCipher cipher = SecretCipher.parseKeyFile("key", keyFile);
  private final byte[] ciphertext = cipher.encryptSecret("a", SECRET);

  @Test
  void decryptsWithAnyKeyOfTheFile() {
    String content =
        "\uFEFF" + SecretCipher.generateKeyFile() + "\r\n\t" + keyFile.toUpperCase(Locale.ROOT);
    SecretCipher rotated = SecretCipher.parseKeyFile("key", content);

    assertThat(rotated.decryptSecret("a", ciphertext)).isEqualTo(SECRET);
    assertThatThrownBy(() -> cipher.decryptSecret("a", rotated.encryptSecret("a", SECRET)))
        .isInstanceOf(EncryptionKeyException.class)
        .hasMessageContaining("needs key_id=" + rotated.getPrimaryKeyId());
  }

  @Test
  void usesANewNonceForEachEncryption() {
    assertThat(cipher.encryptSecret("a", SECRET)).isNotEqualTo(ciphertext);
  }

  @Test
  void rejectsAnotherContextAndEveryModifiedOrTruncatedCiphertext() {
    assertThatThrownBy(() -> cipher.decryptSecret("b", ciphertext))
        .isInstanceOf(EncryptionKeyException.class);
    for (int index = 0; index < ciphertext.length; index++) {
      byte[] modified = ciphertext.clone();
      modified[index] ^= 1;
      for (byte[] input : List.of(modified, Arrays.copyOf(ciphertext, index))) {
        assertThatThrownBy(() -> cipher.decryptSecret("a", input))
            .isInstanceOf(EncryptionKeyException.class);
      }
    }
  }

  @Test
  void namesTheFaultOfAKeyFile(@TempDir Path directory) {
    assertThatThrownBy(() -> SecretCipher.readKeyFile(null))
        .hasMessageContaining("--encryption-key-file is required");
    assertThatThrownBy(() -> SecretCipher.readKeyFile(directory.resolve("absent")))
        .hasMessageContaining("Cannot read");
    assertThatThrownBy(() -> SecretCipher.parseKeyFile("key", "\n"))
        .hasMessageContaining("holds no key");
    assertThatThrownBy(() -> SecretCipher.parseKeyFile("key", keyFile + keyFile.substring(1)))
        .hasMessage("--encryption-key-file=key: line=2 must be 64 hexadecimal digits");
  }

  @Test
  void derivesADnssecCipherThatReadsNoOtherSecret(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("dnssec-key"), cipher.formatDnssecKeyFile());
    SecretCipher edgeCipher = SecretCipher.readDnssecKeyFile(file);
    byte[] secret = {1, 2, 3};

    assertThat(file)
        .hasContent(Hashing.sha256().hashString("dnssec:" + keyFile.strip(), UTF_8).toString());
    assertThat(
            edgeCipher.decryptSecret("c", cipher.deriveDnssecCipher().encryptSecret("c", secret)))
        .isEqualTo(secret);
    assertThatThrownBy(() -> edgeCipher.decryptSecret("c", cipher.encryptSecret("c", secret)))
        .isInstanceOf(EncryptionKeyException.class)
        .hasMessageContaining("--dnssec-key-file");
  }
}
