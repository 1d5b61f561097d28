package io.sablewire.api.secondary;

import static io.sablewire.runtime.Counters.registerCounter;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.annotations.VisibleForTesting;
import com.google.common.base.Stopwatch;
import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.api.limits.ImportQuota;
import io.sablewire.api.secondary.TransferException.UnreachableException;
import io.sablewire.api.write.WriteException;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.api.write.ZoneWriter;
import io.sablewire.api.zonefile.TransferImporter;
import io.sablewire.api.zonefile.TransferSlots;
import io.sablewire.api.zonefile.TransferSpool;
import io.sablewire.core.compile.ApexSettings;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.InvalidInputException;
import io.sablewire.core.model.Setting;
import io.sablewire.core.model.Zone;
import io.sablewire.core.rdata.AnswerReader;
import io.sablewire.runtime.SecretCipher;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.job.ImportJobStore;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Header;
import org.xbill.DNS.Message;
import org.xbill.DNS.Name;
import org.xbill.DNS.Record;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/** Asks primaries for serials and transfers, and saves the transfers. Thread-safe. */
final class PrimaryClient {
  /** For one account and primary on this node. BIND serves 10 transfers at a time by default. */
  private static final int MAX_CONCURRENT_TRANSFER_COUNT = 4;

  private static final Duration QUEUE_TIMEOUT = Duration.ofMinutes(1);

  /** Longer than it takes until the import of a dead node counts as stalled. */
  private static final Duration JOB_TIMEOUT = Duration.ofSeconds(15);

  private static final Duration JOB_POLL_INTERVAL = Duration.ofMillis(250);

  /**
   * The SOA and NS records of the apex count against no quota, and small zones need no early check.
   */
  private static final int UNCOUNTED_RECORD_COUNT = 1000;

  private static final Logger LOG = LoggerFactory.getLogger(PrimaryClient.class);

  /**
   * The zone at one version, which {@code target} requires at the commit, and one of its primaries.
   */
  record Request(Zone zone, ZoneTarget target, Primary primary) {
    String getAccount() {
      return requireNonNull(target.account());
    }
  }

  private final ZoneDatabase database;
  private final ZoneWriter writer;
  private final TransferImporter importer;
  private final HostResolver resolver;
  private final SecretCipher cipher;
  private final Counter transferCounter;
  private final Counter byteCounter;
  private final LongDownloads longDownloads = new LongDownloads();

  /** An IXFR holds up to about 20 MiB from the end of its download until its commit. */
  private final TransferSlots ixfrSlots =
      new TransferSlots("IXFR", Math.clamp(Runtime.getRuntime().maxMemory() >> 26, 8, 64));

  // A waiting or running transfer keeps its semaphore reachable.
  private final LoadingCache<String, Semaphore> permitsByPrimary =
      Caffeine.newBuilder()
          .weakValues()
          .build(_ -> new Semaphore(MAX_CONCURRENT_TRANSFER_COUNT, true));

  PrimaryClient(
      ZoneDatabase database,
      ZoneWriter writer,
      TransferImporter importer,
      HostResolver resolver,
      SecretCipher cipher,
      PrometheusRegistry metrics) {
    this.database = database;
    this.writer = writer;
    this.importer = importer;
    this.resolver = resolver;
    this.cipher = cipher;
    transferCounter =
        registerCounter(
            metrics,
            "sablewire_secondary_transfers_total",
            "Saved incoming transfers (axfr, ixfr), and IXFRs that an AXFR replaced (fallback)",
            "kind");
    byteCounter =
        registerCounter(
            metrics,
            "sablewire_secondary_received_bytes_total",
            "Bytes of incoming zone transfers");
  }

  long readSerial(Request request) throws IOException, InterruptedException {
    try (PrimaryExchange exchange = sendQuery(request, Type.SOA)) {
      byte[] response = exchange.readMessage();
      AnswerReader answer = new AnswerReader(response);
      if (!new Header(Arrays.copyOf(response, Header.LENGTH)).getFlag(Flags.AA)
          || !answer.readRecord()
          || answer.getType() != Type.SOA
          || !answer.readOwner().equals(request.zone().domain())) {
        throw new TransferException("The server is not authoritative for the zone");
      }
      return answer.readSerial();
    }
  }

  /**
   * Saves the primary's version if it is newer or {@code isForced}, and returns its serial. Unless
   * it is forced, it tries IXFR first.
   */
  long transferZone(Request request, boolean isForced) throws Exception {
    Zone zone = request.zone();
    Long clientSerial = isForced ? null : zone.serial();
    if (!isForced) {
      TransferFraming framing = new TransferFraming(zone.domain(), clientSerial);
      try {
        return runTransfer(request, Type.IXFR, framing);
      } catch (TransferException | InvalidInputException | CompletionException e) {
        // A lone SOA record refuses an IXFR over UDP (RFC 1995 section 2). Over TCP, it ends in a
        // timeout.
        boolean isLoneSoa = framing.getRecordCount() == 1;
        if (framing.getKind() == TransferFraming.Kind.FULL || !(isLoneSoa || allowsFallback(e))) {
          throw e;
        }
        transferCounter.labelValues("fallback").inc();
        LOG.info(
            "Requesting an AXFR of domain={}: {}",
            zone.domain(),
            Throwables.getRootCause(e).getMessage());
      }
    }
    return runTransfer(request, Type.AXFR, new TransferFraming(zone.domain(), clientSerial));
  }

  /** The import of an earlier refresh, as of a node that has died, would refuse the download. */
  void awaitRunningJob(ZoneTarget target) throws SQLException, InterruptedException {
    awaitRunningJob(new ImportJobStore(database), target, JOB_TIMEOUT);
  }

  @VisibleForTesting
  static void awaitRunningJob(ImportJobStore jobs, ZoneTarget target, Duration timeout)
      throws SQLException, InterruptedException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (jobs.hasRunningJob(target.zoneId())) {
      if (stopwatch.elapsed().compareTo(timeout) >= 0 || target.isAbandoned().getAsBoolean()) {
        throw new TransferException("An earlier transfer is still being imported");
      }
      Thread.sleep(JOB_POLL_INTERVAL);
    }
  }

  private static boolean allowsFallback(RuntimeException error) {
    return error.getCause() instanceof WriteException refusal
        ? refusal.getReason() == WriteException.Reason.INVALID
            || refusal.getReason() == WriteException.Reason.TOO_LARGE
        : !(error instanceof UnreachableException || error instanceof CompletionException);
  }

  private long runTransfer(Request request, int type, TransferFraming framing) throws Exception {
    Zone zone = request.zone();
    try (TransferSpool spool = importer.createSpool(request.getAccount())) {
      Semaphore permits =
          permitsByPrimary.get(request.getAccount() + " " + request.primary().address());
      if (!permits.tryAcquire(QUEUE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
        throw new UnreachableException("Too many transfers from this primary are in progress");
      }
      try {
        downloadResponse(request, type, framing, spool);
      } finally {
        permits.release();
      }
      switch (framing.getKind()) {
        case UNKNOWN, NOT_NEWER -> {}
        case INCREMENTAL -> {
          ixfrSlots.runTransfer(
              request.getAccount(),
              request.target().guard().credential(),
              () ->
                  writer
                      .submit(
                          new IxfrEditor(zone, spool.getMessages()).createRequest(request.target()))
                      .join());
          transferCounter.labelValues("ixfr").inc();
        }
        case FULL -> {
          importer.importTransfer(
              request.target(),
              zone.domain(),
              spool,
              JsonNodeFactory.instance
                  .objectNode()
                  .put(Setting.TRANSFER_LOADED.toString(), true)
                  .putNull(Setting.TRANSFER_EXPIRED.toString()));
          transferCounter.labelValues("axfr").inc();
        }
      }
      return framing.getSerial();
    }
  }

  private void downloadResponse(
      Request request, int type, TransferFraming framing, TransferSpool spool)
      throws IOException, InterruptedException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    Supplier<IntConsumer> quota =
        Suppliers.memoize(
            () -> ImportQuota.createCounter(database, request.target(), Long.MAX_VALUE));
    try (LongDownloads.Download download = longDownloads.startDownload(request.getAccount());
        PrimaryExchange exchange = sendQuery(request, type)) {
      while (!framing.isComplete()) {
        download.checkTime(stopwatch.elapsed());
        byte[] message = exchange.readMessage();
        byteCounter.inc(message.length);
        long precedingCount = framing.getRecordCount();
        framing.addMessage(message);
        spool.addMessage(message, precedingCount);
        if (framing.getKind() == TransferFraming.Kind.INCREMENTAL) {
          if (framing.getRecordCount() > IxfrEditor.MAX_RECORD_COUNT) {
            throw new TransferException(
                "The IXFR has more than %d records".formatted(IxfrEditor.MAX_RECORD_COUNT));
          }
        } else if (precedingCount > UNCOUNTED_RECORD_COUNT) {
          quota.get().accept((int) (framing.getRecordCount() - precedingCount));
        }
      }
      exchange.checkLastSignature();
    }
    if (framing.getKind() == TransferFraming.Kind.FULL) {
      LOG.atInfo()
          .addKeyValue("domain", request.zone().domain())
          .addKeyValue("serial", framing.getSerial())
          .addKeyValue("record_count", framing.getRecordCount())
          .addKeyValue("wire_bytes", spool.getWireBytes())
          .addKeyValue("download_ms", stopwatch.elapsed().toMillis())
          .log("Received a whole zone");
    }
  }

  private PrimaryExchange sendQuery(Request request, int type)
      throws IOException, InterruptedException {
    Zone zone = request.zone();
    Name name = zone.domain().toName();
    Message query = Message.newQuery(Record.newRecord(name, type, DClass.IN));
    query.getHeader().unsetFlag(Flags.RD);
    if (type == Type.IXFR) {
      Bytes soa =
          ApexSettings.withSerial(
              ApexSettings.from(zone.settings()).soa().rdata().getFirst(), zone.serial());
      query.addRecord(
          Record.newRecord(name, Type.SOA, DClass.IN, 0, soa.array()), Section.AUTHORITY);
    }
    HostAndPort address = request.primary().address();
    return PrimaryExchange.sendQuery(
        resolver.resolveHost(address.getHost()),
        address.getPort(),
        query,
        request.primary().decryptKey(cipher),
        request.target().isAbandoned());
  }
}
