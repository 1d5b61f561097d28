package io.sablewire.edge.dns;

import static io.sablewire.runtime.Counters.registerCounter;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Ticker;
import com.google.common.hash.Hashing;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.core.dnssec.ApexKeys;
import io.sablewire.core.dnssec.SignatureTimes;
import io.sablewire.core.dnssec.ZoneKey;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.RRset;
import io.sablewire.runtime.SecretCipher;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Type;

/**
 * Makes and caches RRSIG RRsets. Both caches are addressed by content and by the fingerprint of the
 * zone's keys, so no write has to invalidate them. Thread-safe.
 */
final class RRsetSigner {
  private static final long MAX_CACHE_BYTES =
      Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 16);

  /** A parsed key takes about 1 KiB of native memory. */
  private static final int MAX_CACHED_KEY_COUNT = 32_768;

  // The new signatures of an overloaded node: about a tenth of a core, and a tenth of that a zone.
  private static final int MAX_OVERLOAD_SIGNATURES_PER_SECOND = 4000;
  private static final int MAX_OVERLOAD_ZONE_SIGNATURES_PER_SECOND = 400;
  private static final int ZONE_BUCKET_COUNT = 4096;

  private static final int RRSIG_HEADER_BYTES = 18;
  private static final int EXPIRATION_OFFSET = 8;
  private static final int INCEPTION_OFFSET = 12;
  private static final int SIGNATURE_BYTES = 64;
  private static final int RECORD_FIELD_BYTES = 10;
  private static final int DIGEST_PREFIX_BYTES = 23;

  /** A cached value is an RRSIG without its signer's name, and then the count of signing keys. */
  private static final int KEY_COUNT_OFFSET = RRSIG_HEADER_BYTES + SIGNATURE_BYTES;

  private record KeyAddress(long zoneId, long fingerprint, boolean isKsk) {}

  private final SecretCipher cipher;
  private final InstantSource clock;
  private final CounterDataPoint signedCounter;
  private final CounterDataPoint cachedCounter;

  private final TokenBuckets nodeBudget;
  private final TokenBuckets zoneBudgets;

  private final SignatureCache signatures =
      new SignatureCache(MAX_CACHE_BYTES, KEY_COUNT_OFFSET + 1);

  // Maintenance runs on the calling thread: a pool's threads would starve behind the UDP threads.
  private final Cache<KeyAddress, List<SigningKey>> keys =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_CACHED_KEY_COUNT).build();

  RRsetSigner(SecretCipher cipher, InstantSource clock, Ticker ticker, PrometheusRegistry metrics) {
    nodeBudget = new TokenBuckets(1, MAX_OVERLOAD_SIGNATURES_PER_SECOND, ticker);
    zoneBudgets =
        new TokenBuckets(ZONE_BUCKET_COUNT, MAX_OVERLOAD_ZONE_SIGNATURES_PER_SECOND, ticker);
    this.cipher = cipher;
    this.clock = clock;
    Counter counter =
        registerCounter(
            metrics,
            "sablewire_dns_signatures_total",
            "Signatures in responses, by their source",
            "source");
    signedCounter = counter.labelValues("signed");
    cachedCounter = counter.labelValues("cache");
  }

  /**
   * Returns the RRSIG RRset for {@code rrset} with {@code ttl}, at the canonical {@code owner}.
   * Throws {@link SigningLimitException} only if {@code isOverloaded}.
   */
  RRset signRRset(ZoneReader zone, byte[] owner, RRset rrset, int ttl, boolean isOverloaded) {
    byte[] signerName = zone.getDomain().key().toWire();
    int nowSecond = (int) (clock.millis() / 1000);
    List<Bytes> records = new ArrayList<>(1);
    for (int keyIndex = 0, keyCount = 1; keyIndex < keyCount; keyIndex++) {
      byte[] digest = computeDigest(zone, owner, rrset, ttl, keyIndex);
      byte[] value = signatures.findValue(digest);
      if (value != null && isReusable(value, nowSecond)) {
        cachedCounter.inc();
      } else if (isOverloaded
          && !(zoneBudgets.tryAcquire(zone.getZoneId(), 1) && nodeBudget.tryAcquire(0, 1))) {
        throw new SigningLimitException();
      } else {
        value = createValue(zone, owner, rrset, ttl, keyIndex, nowSecond);
        signatures.putValue(digest, value);
        signedCounter.inc();
      }
      keyCount = value[KEY_COUNT_OFFSET];
      records.add(
          Bytes.wrap(
              ByteBuffer.allocate(KEY_COUNT_OFFSET + signerName.length)
                  .put(value, 0, RRSIG_HEADER_BYTES)
                  .put(signerName)
                  .put(value, RRSIG_HEADER_BYTES, SIGNATURE_BYTES)
                  .array()));
    }
    return new RRset(Type.RRSIG, ttl, records);
  }

  private static byte[] computeDigest(
      ZoneReader zone, byte[] owner, RRset rrset, int ttl, int keyIndex) {
    byte[] records = rrset.encodedRdata().array();
    ByteBuffer input =
        ByteBuffer.allocate(DIGEST_PREFIX_BYTES + owner.length + records.length)
            .putLong(zone.getZoneId())
            .putLong(zone.getMetadata().keyFingerprint())
            .put((byte) keyIndex)
            .putChar((char) rrset.type())
            .putInt(ttl)
            .put(owner)
            .put(records);
    return Hashing.sha256().hashBytes(input.array()).asBytes();
  }

  /** The second condition discards what was signed while the clock was ahead. */
  private static boolean isReusable(byte[] value, int nowSecond) {
    ByteBuffer header = ByteBuffer.wrap(value);
    long minRemainingSeconds =
        SignatureTimes.MAX_LIFETIME.toSeconds() - SignatureTimes.MAX_REUSE.toSeconds();
    // The differences wrap as the fields do (RFC 4034 section 3.1.5).
    int remainingSeconds = header.getInt(EXPIRATION_OFFSET) - nowSecond;
    int elapsedSeconds = nowSecond - header.getInt(INCEPTION_OFFSET);
    return remainingSeconds > minRemainingSeconds
        && elapsedSeconds >= SignatureTimes.BACKDATING.toSeconds();
  }

  private byte[] createValue(
      ZoneReader zone, byte[] owner, RRset rrset, int ttl, int keyIndex, int nowSecond) {
    byte[] signerName = zone.getDomain().key().toWire();
    boolean isKsk = owner.length == signerName.length && ApexKeys.isKeyType(rrset.type());
    List<SigningKey> signingKeys =
        keys.get(
            new KeyAddress(zone.getZoneId(), zone.getMetadata().keyFingerprint(), isKsk),
            _ -> decryptKeys(zone, isKsk));
    SigningKey key = signingKeys.get(keyIndex);
    // Staggers both refresh and expiration of the signatures that a node makes after its start.
    long staggerSeconds =
        ThreadLocalRandom.current().nextLong(SignatureTimes.MAX_REUSE.toSeconds() / 2);
    ByteBuffer value =
        ByteBuffer.allocate(KEY_COUNT_OFFSET + 1)
            .putChar((char) rrset.type())
            .put((byte) ZoneKey.ALGORITHM)
            .put((byte) countLabels(owner))
            .putInt(ttl)
            .putInt((int) (nowSecond + SignatureTimes.MAX_LIFETIME.toSeconds() - staggerSeconds))
            .putInt((int) (nowSecond - SignatureTimes.BACKDATING.toSeconds()))
            .putChar((char) key.getKeyTag());
    byte[] message = encodeMessage(value.array(), signerName, owner, rrset, ttl);
    return value.put(key.signMessage(message)).put((byte) signingKeys.size()).array();
  }

  private List<SigningKey> decryptKeys(ZoneReader zone, boolean isKsk) {
    RRset stored = ZoneReader.findRRset(zone.readRRsets(NameKey.APEX), ApexKeys.SIGNING_KEYS_TYPE);
    if (stored == null) {
      throw new IllegalStateException(
          "Cannot sign for domain=%s: its apex has no keys".formatted(zone.getDomain()));
    }
    return ApexKeys.decodeSigningKeys(stored).stream()
        .filter(key -> key.isKsk() == isKsk)
        .map(key -> new SigningKey(key, cipher))
        .toList();
  }

  /** A leading asterisk does not count (RFC 4034 section 3.1.3). */
  private static int countLabels(byte[] name) {
    int labelCount = name[0] == 1 && name[1] == '*' ? -1 : 0;
    for (int start = 0; name[start] != 0; start += name[start] + 1) {
      labelCount++;
    }
    return labelCount;
  }

  /** RFC 4034 section 3.1.8.1. Stored records are in canonical form and order. */
  private static byte[] encodeMessage(
      byte[] header, byte[] signerName, byte[] owner, RRset rrset, int ttl) {
    ByteArrayOutputStream message = new ByteArrayOutputStream(256);
    message.write(header, 0, RRSIG_HEADER_BYTES);
    message.writeBytes(signerName);
    ByteBuffer fields = ByteBuffer.allocate(RECORD_FIELD_BYTES);
    rrset.visitRecords(
        (records, start, end) -> {
          fields.clear().putChar((char) rrset.type()).putChar((char) DClass.IN);
          fields.putInt(ttl).putChar((char) (end - start));
          message.writeBytes(owner);
          message.writeBytes(fields.array());
          message.write(records, start, end - start);
          return true;
        });
    return message.toByteArray();
  }
}
