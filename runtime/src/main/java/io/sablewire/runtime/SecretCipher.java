package io.sablewire.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableMap;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts stored secrets with AES-256-GCM, under keys that neither the database nor a backup
 * holds. The key file has one key of 64 hexadecimal digits per line. The first encrypts, and all
 * decrypt.
 *
 * <p>A ciphertext is a format byte, the key id (8 bytes), a random nonce (12), the encrypted secret
 * and the tag (16). Thread-safe.
 */
public final class SecretCipher {
  public static final String FLAG = "--encryption-key-file";

  /** Names the file of {@link #deriveDnssecCipher}, which is all that edge nodes get. */
  public static final String DNSSEC_FLAG = "--dnssec-key-file";

  /** Has no key, so every encryption and decryption fails. */
  public static final SecretCipher WITHOUT_KEYS = new SecretCipher(FLAG, ImmutableMap.of());

  private static final byte FORMAT_VERSION = 1;
  private static final int KEY_BYTES = 32;
  private static final int NONCE_OFFSET = 9;
  private static final int NONCE_BYTES = 12;
  private static final int HEADER_BYTES = NONCE_OFFSET + NONCE_BYTES;
  private static final int TAG_BYTES = 16;
  private static final Pattern KEY_LINE = Pattern.compile("[0-9a-f]{64}");
  private static final HexFormat HEX = HexFormat.of();
  private static final SecureRandom RANDOM = new SecureRandom();

  private final String flag;
  private final ImmutableMap<String, SecretKey> keysById;

  private SecretCipher(String flag, ImmutableMap<String, SecretKey> keysById) {
    this.flag = flag;
    this.keysById = keysById;
  }

  /** Returns the content of a new key file. */
  public static String generateKeyFile() {
    return HEX.formatHex(generateBytes(KEY_BYTES)) + "\n";
  }

  /** Reads the value of {@link #FLAG}. Throws {@link UsageException} if it is absent or invalid. */
  public static SecretCipher readKeyFile(@Nullable Path file) {
    if (file == null) {
      throw new UsageException(
          "%s is required: give all nodes the same file. Create the first with 'openssl rand -hex 32'",
          FLAG);
    }
    return readKeyFile(FLAG, file);
  }

  /** Like {@link #readKeyFile(Path)}, for the value of {@link #DNSSEC_FLAG}. */
  public static SecretCipher readDnssecKeyFile(@Nullable Path file) {
    if (file == null) {
      throw new UsageException(
          "%s is required. For each line KEY of the API nodes' %s, it has the output of: printf dnssec:%%s KEY | sha256sum | cut -c-64",
          DNSSEC_FLAG, FLAG);
    }
    return readKeyFile(DNSSEC_FLAG, file);
  }

  private static SecretCipher readKeyFile(String flag, Path file) {
    try {
      return parseKeyFile(flag, file.toString(), Files.readString(file));
    } catch (IOException e) {
      throw new UsageException(
          "Cannot read %s=%s: %s. Copy the deployment's file there; a new key cannot decrypt the stored secrets",
          flag, file, e);
    }
  }

  /** Parses {@code content}. Error messages name {@code fileName}, and never quote a line. */
  public static SecretCipher parseKeyFile(String fileName, String content) {
    return parseKeyFile(FLAG, fileName, content);
  }

  private static SecretCipher parseKeyFile(String flag, String fileName, String content) {
    ImmutableMap.Builder<String, SecretKey> keys = ImmutableMap.builder();
    List<String> lines = content.replace("\uFEFF", "").lines().toList();
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index).strip().toLowerCase(Locale.ROOT);
      if (KEY_LINE.matcher(line).matches()) {
        String keyId =
            HEX.formatHex(Hashing.sha256().hashString(line, UTF_8).asBytes(), 0, NONCE_OFFSET - 1);
        keys.put(keyId, new SecretKeySpec(HEX.parseHex(line), "AES"));
      } else if (!line.isEmpty()) {
        throw new UsageException(
            "%s=%s: line=%d must be 64 hexadecimal digits", flag, fileName, index + 1);
      }
    }
    SecretCipher cipher = new SecretCipher(flag, keys.buildKeepingLast());
    if (cipher.getKeyIds().isEmpty()) {
      throw new UsageException("%s=%s holds no key", flag, fileName);
    }
    return cipher;
  }

  /** Returns the cipher of DNSSEC keys, whose holder cannot decrypt what this cipher encrypts. */
  public SecretCipher deriveDnssecCipher() {
    return parseKeyFile(DNSSEC_FLAG, "derived", formatDnssecKeyFile());
  }

  /** Returns the key file of {@link #deriveDnssecCipher}: a hash of each key, in the same order. */
  public String formatDnssecKeyFile() {
    return deriveSecrets("dnssec").stream()
        .map(secret -> HEX.formatHex(secret) + "\n")
        .collect(Collectors.joining());
  }

  /** Returns, for each key in order, the token that drains the edge node {@code nodeName} alone. */
  public List<Token> deriveDrainTokens(String nodeName) {
    return deriveSecrets("drain:" + nodeName).stream().map(HEX::formatHex).map(Token::new).toList();
  }

  /** Returns, for each key in order, the SHA-256 hash of the text {@code purpose:KEY}. */
  public List<byte[]> deriveSecrets(String purpose) {
    return keysById.values().stream()
        .map(key -> purpose + ":" + HEX.formatHex(key.getEncoded()))
        .map(input -> Hashing.sha256().hashString(input, UTF_8).asBytes())
        .toList();
  }

  /** Returns, for each key, the first 16 digits of the SHA-256 hash of its lower-case line. */
  public Set<String> getKeyIds() {
    return keysById.keySet();
  }

  /** Returns the id of the key that {@link #encryptSecret} uses. */
  public String getPrimaryKeyId() {
    if (keysById.isEmpty()) {
      throw new EncryptionKeyException("Cannot encrypt a secret without %s", FLAG);
    }
    return keysById.keySet().iterator().next();
  }

  /**
   * Encrypts {@code secret}.
   *
   * @param context the secret's kind and owner, such as {@code tsig-key/ACCOUNT/ID}. Decryption
   *     needs the same value, so a ciphertext that is copied to another row is rejected.
   */
  public byte[] encryptSecret(String context, byte[] secret) {
    ByteBuffer output = ByteBuffer.allocate(HEADER_BYTES + secret.length + TAG_BYTES);
    output.put(FORMAT_VERSION).put(HEX.parseHex(getPrimaryKeyId())).put(generateBytes(NONCE_BYTES));
    try {
      return output
          .put(createCipher(Cipher.ENCRYPT_MODE, context, output.array()).doFinal(secret))
          .array();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Cannot encrypt secret=" + context, e);
    }
  }

  /**
   * Throws {@link EncryptionKeyException} if the key is absent or the ciphertext is not authentic.
   */
  public byte[] decryptSecret(String context, byte[] ciphertext) {
    if (ciphertext.length < HEADER_BYTES + TAG_BYTES || ciphertext[0] != FORMAT_VERSION) {
      throw new EncryptionKeyException("Cannot decrypt secret=%s: its format is unknown", context);
    }
    try {
      return createCipher(Cipher.DECRYPT_MODE, context, ciphertext)
          .doFinal(ciphertext, HEADER_BYTES, ciphertext.length - HEADER_BYTES);
    } catch (GeneralSecurityException e) {
      throw new EncryptionKeyException(
          "Cannot decrypt secret=%s: it is damaged or belongs to another owner (%s)", context, e);
    }
  }

  private Cipher createCipher(int mode, String context, byte[] header)
      throws GeneralSecurityException {
    String keyId = HEX.formatHex(header, 1, NONCE_OFFSET);
    SecretKey key = keysById.get(keyId);
    if (key == null) {
      throw new EncryptionKeyException(
          "Cannot decrypt secret=%s: it needs key_id=%s, but the node's %s has key_ids=%s",
          context, keyId, flag, getKeyIds());
    }
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(
        mode, key, new GCMParameterSpec(TAG_BYTES * Byte.SIZE, header, NONCE_OFFSET, NONCE_BYTES));
    cipher.updateAAD(header, 0, NONCE_OFFSET);
    cipher.updateAAD(context.getBytes(UTF_8));
    return cipher;
  }

  private static byte[] generateBytes(int length) {
    byte[] bytes = new byte[length];
    RANDOM.nextBytes(bytes);
    return bytes;
  }
}
