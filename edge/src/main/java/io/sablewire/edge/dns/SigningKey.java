package io.sablewire.edge.dns;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import com.google.common.base.Suppliers;
import io.sablewire.core.dnssec.ZoneKey;
import io.sablewire.runtime.SecretCipher;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Provider;
import java.security.Security;
import java.security.Signature;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Arrays;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A decrypted key that makes ECDSA P-256 signatures. Thread-safe. */
final class SigningKey {
  private static final Logger LOG = LoggerFactory.getLogger(SigningKey.class);
  private static final Supplier<Provider> PROVIDER = Suppliers.memoize(SigningKey::selectProvider);
  private static final ThreadLocal<Signature> SIGNATURE =
      ThreadLocal.withInitial(SigningKey::createSignature);

  private final int keyTag;
  private final PrivateKey privateKey;

  SigningKey(ZoneKey key, SecretCipher cipher) {
    keyTag = key.getKeyTag();
    byte[] encoded =
        cipher.decryptSecret(
            ZoneKey.formatContext(key.dnskeyRdata()), key.encryptedPrivateKey().array());
    try {
      privateKey =
          KeyFactory.getInstance("EC", PROVIDER.get())
              .generatePrivate(new PKCS8EncodedKeySpec(encoded));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Cannot parse the private key with keyTag=" + keyTag, e);
    } finally {
      Arrays.fill(encoded, (byte) 0);
    }
  }

  /** Loads the native library, which takes too long for a UDP thread. */
  static void loadProvider() {
    createSignature();
  }

  private static Provider selectProvider() {
    Throwable error = AmazonCorrettoCryptoProvider.INSTANCE.getLoadingError();
    if (error == null) {
      return AmazonCorrettoCryptoProvider.INSTANCE;
    }
    LOG.warn("Cannot load AWS-LC; the JDK signs at an eighth of its rate: {}", error.toString());
    return Security.getProvider("SunEC");
  }

  private static Signature createSignature() {
    try {
      return Signature.getInstance("SHA256withECDSAinP1363Format", PROVIDER.get());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("The security provider lacks ECDSA P-256", e);
    }
  }

  int getKeyTag() {
    return keyTag;
  }

  /** Returns the integers r and s, of 32 bytes each (RFC 6605 section 4). */
  byte[] signMessage(byte[] message) {
    try {
      Signature signature = SIGNATURE.get();
      signature.initSign(privateKey);
      signature.update(message);
      return signature.sign();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Cannot sign with keyTag=" + keyTag, e);
    }
  }
}
