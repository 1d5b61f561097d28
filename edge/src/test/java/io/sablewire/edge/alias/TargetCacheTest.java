package io.sablewire.edge.alias;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.RRset;
import io.sablewire.core.rdata.RdataCodec;
import io.sablewire.edge.alias.TargetAnswer.State;
import io.sablewire.runtime.dns.AddressPolicy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** The lookups are fakes, and every address is only data: these tests open no socket. */
class TargetCacheTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final TargetKey KEY = createKey(1, "cdn", Type.A);

  private volatile Instant now = Instant.now();
  private volatile TargetCache.Lookup lookup = key -> createResolution(key, "11.0.0.1");
  private final AtomicInteger lookupCount = new AtomicInteger();
  private final TargetTable table = new TargetTable(1 << 20);
  private final TargetCache cache = createCache(table, "127.0.0.0/8");

  @Test
  void refreshesOncePerTtlAndCountsItDown() {
    assertThat(listAddresses(queryTarget(KEY))).containsExactly("11.0.0.1");
    now = now.plusSeconds(79);
    assertThat(cache.findAnswer(KEY, true).addresses().ttl()).isEqualTo(21);
    assertThat(lookupCount).hasValue(1);

    CompletableFuture<Resolution> refreshed = new CompletableFuture<>();
    lookup = _ -> refreshed.join();
    now = now.plusSeconds(1);
    for (int count = 0; count < 100; count++) {
      assertThat(listAddresses(cache.findAnswer(KEY, true))).containsExactly("11.0.0.1");
    }
    refreshed.complete(createResolution(KEY, "11.0.0.2"));
    await()
        .atMost(TIMEOUT)
        .until(() -> listAddresses(cache.findAnswer(KEY, true)).equals(List.of("11.0.0.2")));
    assertThat(lookupCount).hasValue(2);
  }

  @Test
  void keepsTheLastGoodAnswerForAWeek() {
    queryTarget(KEY);
    lookup =
        _ -> {
          throw new LookupException("The resolver answered SERVFAIL", null);
        };
    now = now.plus(Duration.ofDays(6));
    await().atMost(TIMEOUT).until(() -> queryTarget(KEY).error().endsWith("SERVFAIL"));
    TargetAnswer stale = cache.findAnswer(KEY, true);
    assertThat(stale.state()).isEqualTo(State.STALE);
    assertThat(stale.addresses().ttl()).isEqualTo(30);
    assertThat(listAddresses(stale)).containsExactly("11.0.0.1");
    assertThat(lookupCount).hasValue(2);

    now = now.plus(Duration.ofDays(1));
    assertThat(queryTarget(KEY).state()).isEqualTo(State.FAILED);
    lookup = key -> createResolution(key, "11.0.0.3");
    await()
        .atMost(TIMEOUT)
        .until(
            () -> {
              now = now.plusSeconds(8);
              return listAddresses(queryTarget(KEY)).equals(List.of("11.0.0.3"));
            });
  }

  @ParameterizedTest
  @CsvSource({"159, 400", "160, 1800", "500000, 1800", "604800, 3000"})
  void waitsLongerBeforeServingAnOlderAnswer(long ageSeconds, long expectedMillis) {
    TargetEntry entry = new TargetEntry(createResolution(KEY, "11.0.0.1"), null);
    assertThat(entry.getWaitTimeout(now.plusSeconds(ageSeconds).toEpochMilli()))
        .hasMillis(expectedMillis);
  }

  @Test
  void boundsTheWaitAndTheWaitingQueriesOfOneZone() {
    CompletableFuture<Resolution> blocked = new CompletableFuture<>();
    lookup = key -> key.zoneId() == 1 ? blocked.join() : createResolution(key, "11.0.0.4");
    int waitingCount = 0;
    while (catchThrowableOfType(PendingLookupException.class, () -> cache.findAnswer(KEY, true))
        != null) {
      waitingCount++;
    }
    assertThat(waitingCount).isLessThanOrEqualTo(2048);
    assertThat(listAddresses(queryTarget(createKey(2, "cdn", Type.A)))).containsExactly("11.0.0.4");
    assertThat(waitOnce(KEY).state()).isEqualTo(State.FAILED);
    blocked.cancel(false);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "10.0.0.1",
        "100.64.0.1",
        "169.254.0.1",
        "192.0.2.1",
        "0.0.0.0",
        "240.0.0.1",
        "::1",
        "::",
        "fd00::1",
        "fe80::1",
        "::ffff:10.0.0.1",
        "::ffff:11.0.0.1",
        "::ffff:127.0.0.1",
        "64:ff9b::a00:1",
        "64:ff9b:1::1",
        "2002:a00:1::",
        "2001:db8::1"
      })
  void answersForAPrivateAddressAsForNone(String address) {
    boolean isIpv6 = address.contains(":");
    String publicAddress = isIpv6 ? "2600::1" : "11.0.0.1";
    int type = isIpv6 ? Type.AAAA : Type.A;
    lookup = key -> createResolution(key, address);
    assertThat(queryTarget(createKey(1, "private", type)))
        .isEqualTo(new TargetAnswer(State.OK, null, 100, null, now));
    lookup = key -> createResolution(key, address, publicAddress);
    assertThat(listAddresses(queryTarget(createKey(1, "mixed", type))))
        .containsExactly(publicAddress);
  }

  @Test
  void evictsFromTheLargestZone() {
    queryTarget(KEY);
    now = now.plusSeconds(1);
    for (int index = 0; index < 20_000; index++) {
      TargetKey key = createKey(2, "t" + index, Type.A);
      cache.storeResolution(key, createResolution(key, "11.0.0.9"));
    }
    assertThat(table.getEntries()).hasSizeBetween(2000, 3300).containsKey(KEY);
  }

  @Test
  void loadsSavedAnswersUnderTheCurrentPolicy(@TempDir Path directory) throws IOException {
    Path path = directory.resolve("targets");
    cache.storeResolution(KEY, createResolution(KEY, "11.0.0.1", "127.0.0.1"));
    new TargetFile(path, table, cache).saveAnswers();
    assertThat(listAddresses(loadCache(path).findAnswer(KEY, false))).containsExactly("11.0.0.1");
    assertThat(lookupCount).hasValue(0);

    byte[] saved = Files.readAllBytes(path);
    Files.write(path, Arrays.copyOf(saved, saved.length - 5));
    assertThat(loadCache(path).takeUnsavedFlag()).isFalse();
  }

  private TargetCache loadCache(Path path) {
    TargetTable emptyTable = new TargetTable(1 << 20);
    TargetCache restarted = createCache(emptyTable);
    new TargetFile(path, emptyTable, restarted).loadAnswers();
    return restarted;
  }

  private TargetCache createCache(TargetTable entries, String... allowedNetworks) {
    return new TargetCache(
        key -> {
          lookupCount.incrementAndGet();
          return lookup.resolveTarget(key);
        },
        new AddressPolicy(List.of(allowedNetworks)),
        entries,
        () -> now,
        new PrometheusRegistry());
  }

  /** Returns the first answer after the lookup has ended. */
  private TargetAnswer queryTarget(TargetKey key) {
    return await()
        .pollDelay(Duration.ZERO)
        .atMost(TIMEOUT)
        .until(
            () -> waitOnce(key),
            answer -> !"The resolver has not answered yet".equals(answer.error()));
  }

  private TargetAnswer waitOnce(TargetKey key) {
    try {
      return cache.findAnswer(key, true);
    } catch (PendingLookupException e) {
      CompletableFuture<TargetAnswer> answer = new CompletableFuture<>();
      e.runAfterWait(() -> answer.complete(cache.findAnswer(key, false)));
      assertThat(answer).succeedsWithin(TIMEOUT);
      return answer.join();
    }
  }

  private Resolution createResolution(TargetKey key, String... addresses) {
    List<Bytes> rdata =
        Arrays.stream(addresses).map(text -> RdataCodec.parse(key.type(), text)).toList();
    return new Resolution(new RRset(key.type(), 0, rdata).encodedRdata(), 100, now);
  }

  private static List<String> listAddresses(TargetAnswer answer) {
    RRset rrset = answer.addresses();
    return rrset == null
        ? List.of()
        : rrset.rdata().stream().map(rdata -> RdataCodec.format(rrset.type(), rdata)).toList();
  }

  static TargetKey createKey(long zoneId, String label, int type) {
    return new TargetKey(zoneId, DnsName.parse(label + ".example."), type);
  }
}
