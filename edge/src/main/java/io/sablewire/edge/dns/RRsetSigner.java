package io.sablewire.edge.dns;

import static io.sablewire.runtime.Counters.registerCounter;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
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
 * zone's keys, so no write has to invalidate them. They evict by frequency, so random names do not
 * displace the signatures that are in use. Thread-safe.
 */
final class RRsetSigner {
  private static final long MAX_CACHE_BYTES =
      Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 16);

  /** The objects of an entry, apart from the bytes of its owner, records and signatures. */
  private static final int ENTRY_OVERHEAD_BYTES = 256;

  /** A parsed key takes about 1 KiB of native memory. */
  private static final int MAX_CACHED_KEY_COUNT = 32_768;

  private static final int RRSIG_HEADER_BYTES = 18;
  private static final int RECORD_FIELD_BYTES = 10;

  private static final int CACHE_KEY_HEADER_BYTES = 22;

  private record Signatures(RRset rrset, long signedAtSecond, long refreshAtSecond) {}

  private record KeyAddress(long zoneId, long fingerprint, boolean isKsk) {}

  private final SecretCipher cipher;
  private final InstantSource clock;
  private final CounterDataPoint signedCounter;
  private final CounterDataPoint cachedCounter;

  // Maintenance runs on the calling thread: a pool's threads would starve behind the UDP threads.
  private final Cache<Bytes, Signatures> signatures =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_CACHE_BYTES)
          .weigher(RRsetSigner::countBytes)
          .build();
  private final Cache<KeyAddress, List<SigningKey>> keys =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_CACHED_KEY_COUNT).build();

  RRsetSigner(SecretCipher cipher, InstantSource clock, PrometheusRegistry metrics) {
    this.cipher = cipher;
    this.clock = clock;
    Counter counter =
        registerCounter(
            metrics,
            "sablewire_dns_signatures_total",
            "Signed RRsets in responses, by the source of their signatures",
            "source");
    signedCounter = counter.labelValues("signed");
    cachedCounter = counter.labelValues("cache");
  }

  private static int countBytes(Bytes cacheKey, Signatures value) {
    return ENTRY_OVERHEAD_BYTES + cacheKey.length() + value.rrset().encodedRdata().length();
  }

  /** Returns the RRSIG RRset for {@code rrset} with {@code ttl}, at the canonical {@code owner}. */
  RRset signRRset(ZoneReader zone, byte[] owner, RRset rrset, int ttl) {
    // Bytes is Comparable, so names that are chosen to collide cost a logarithmic search.
    Bytes cacheKey =
        Bytes.wrap(
            ByteBuffer.allocate(
                    CACHE_KEY_HEADER_BYTES + owner.length + rrset.encodedRdata().length())
                .putLong(zone.getZoneId())
                .putLong(zone.getMetadata().keyFingerprint())
                .putChar((char) rrset.type())
                .putInt(ttl)
                .put(owner)
                .put(rrset.encodedRdata().array())
                .array());
    long nowSecond = clock.millis() / 1000;
    Signatures cached = signatures.getIfPresent(cacheKey);
    // The lower bound discards what was signed while the clock was ahead.
    if (cached != null
        && cached.signedAtSecond() <= nowSecond
        && nowSecond < cached.refreshAtSecond()) {
      cachedCounter.inc();
      return cached.rrset();
    }
    Signatures created =
        createSignatures(
            zone, owner, new RRset(rrset.type(), ttl, rrset.encodedRdata()), nowSecond);
    signatures.put(cacheKey, created);
    signedCounter.inc();
    return created.rrset();
  }

  private Signatures createSignatures(ZoneReader zone, byte[] owner, RRset rrset, long nowSecond) {
    byte[] signerName = zone.getDomain().key().toWire();
    // Staggers both refresh and expiration of the signatures that a node makes after its start.
    long reuseSeconds = SignatureTimes.MAX_REUSE.toSeconds();
    long staggerSeconds = ThreadLocalRandom.current().nextLong(reuseSeconds / 2);
    long expiration = nowSecond + SignatureTimes.MAX_LIFETIME.toSeconds() - staggerSeconds;
    boolean isKsk = owner.length == signerName.length && ApexKeys.isKeyType(rrset.type());
    KeyAddress address =
        new KeyAddress(zone.getZoneId(), zone.getMetadata().keyFingerprint(), isKsk);
    List<Bytes> records = new ArrayList<>(1);
    for (SigningKey key : keys.get(address, _ -> decryptKeys(zone, isKsk))) {
      byte[] prefix =
          ByteBuffer.allocate(RRSIG_HEADER_BYTES + signerName.length)
              .putChar((char) rrset.type())
              .put((byte) ZoneKey.ALGORITHM)
              .put((byte) countLabels(owner))
              .putInt(rrset.ttl())
              .putInt((int) expiration)
              .putInt((int) (nowSecond - SignatureTimes.BACKDATING.toSeconds()))
              .putChar((char) key.getKeyTag())
              .put(signerName)
              .array();
      byte[] signature = key.signMessage(encodeMessage(prefix, owner, rrset));
      records.add(Bytes.wrap(prefix).concat(Bytes.wrap(signature)));
    }
    return new Signatures(
        new RRset(Type.RRSIG, rrset.ttl(), records),
        nowSecond,
        nowSecond + reuseSeconds - staggerSeconds);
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
  private static byte[] encodeMessage(byte[] rrsigPrefix, byte[] owner, RRset rrset) {
    ByteArrayOutputStream message = new ByteArrayOutputStream(256);
    message.writeBytes(rrsigPrefix);
    ByteBuffer fields = ByteBuffer.allocate(RECORD_FIELD_BYTES);
    rrset.visitRecords(
        (records, start, end) -> {
          fields.clear().putChar((char) rrset.type()).putChar((char) DClass.IN);
          fields.putInt(rrset.ttl()).putChar((char) (end - start));
          message.writeBytes(owner);
          message.writeBytes(fields.array());
          message.write(records, start, end - start);
          return true;
        });
    return message.toByteArray();
  }
}
