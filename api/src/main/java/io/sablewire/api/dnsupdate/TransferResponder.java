package io.sablewire.api.dnsupdate;

import static io.sablewire.runtime.Counters.registerCounter;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.api.auth.CredentialCheck;
import io.sablewire.api.http.BlockingExecutor;
import io.sablewire.api.zonefile.TransferSlots;
import io.sablewire.core.compile.QuerySettings;
import io.sablewire.core.dnssec.KeySet;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.SecondarySettings;
import io.sablewire.core.model.Serials;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.zonedb.ConnectionShares;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.history.ZoneHistory;
import io.sablewire.zonedb.query.ZoneQueries;
import io.sablewire.zonedb.query.ZoneRow;
import io.sablewire.zonedb.transfer.VersionLostException;
import io.sablewire.zonedb.transfer.ZoneDifference;
import io.sablewire.zonedb.transfer.ZoneStream;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.SOARecord;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/** Answers signed AXFR and IXFR requests over TCP. */
final class TransferResponder {
  /** Twice the listener's connections, so that one account can wait on all of them. */
  private static final int MAX_WAITING_COUNT = 2048;

  /** A running transfer holds up to about 24 MiB. */
  private static final int MAX_RUNNING_COUNT =
      Math.clamp(Runtime.getRuntime().maxMemory() >> 27, 4, 32);

  private static final Duration QUEUE_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration GRACE_PERIOD = Duration.ofSeconds(30);

  private final ZoneDatabase database;
  private final ZoneQueries zones;
  private final ZoneHistory history;
  private final Counter transferCounter;
  private final BlockingExecutor executor =
      new BlockingExecutor("transfer", MAX_WAITING_COUNT, /* hasFixedShares= */ true);

  // Separate, so that no IXFR waits behind the AXFRs of giant zones.
  private final TransferSlots fullSlots =
      new TransferSlots("AXFR", MAX_RUNNING_COUNT, QUEUE_TIMEOUT);
  private final TransferSlots incrementalSlots =
      new TransferSlots("IXFR", MAX_RUNNING_COUNT / 2, QUEUE_TIMEOUT);

  TransferResponder(ZoneDatabase database, PrometheusRegistry metrics) {
    this.database = database;
    zones = new ZoneQueries(database);
    history = new ZoneHistory(database);
    transferCounter =
        registerCounter(
            metrics,
            "sablewire_dns_transfers_total",
            "Completed outgoing zone transfers, by their response: axfr, ixfr or soa",
            "response");
  }

  /** Sends the response to {@code request}, or fails and leaves that to the caller. */
  CompletableFuture<@Nullable Void> submitTransfer(DnsRequest request) {
    return executor.submit(
        request.requireSigner().account(),
        () -> {
          transferCounter.labelValues(runTransfer(request)).inc();
          return null;
        });
  }

  /** Returns the kind of the response. */
  private String runTransfer(DnsRequest request) throws Exception {
    String account = request.requireSigner().account();
    CredentialCheck credential = request.requireSigner().credential();
    SOARecord clientSoa = findClientSoa(request.message());
    ZoneRow row = ConnectionShares.callAsAccount(account, () -> readZone(request));
    Zone zone = row.zone();
    checkSettings(zone);
    if (clientSoa != null) {
      long serial = clientSoa.getSerial();
      if (serial == zone.serial() || Serials.isNewer(serial, zone.serial())) {
        new ZoneTransfer(request, GRACE_PERIOD).sendSoa(zone);
        return "soa";
      }
      if (incrementalSlots.runTransfer(
          account, credential, () -> trySendDifference(request, row, clientSoa))) {
        return "ixfr";
      }
    }
    return fullSlots.runTransfer(
        account,
        credential,
        () -> {
          sendZone(request, zone);
          return "axfr";
        });
  }

  private static @Nullable SOARecord findClientSoa(Message query) {
    if (query.getQuestion().getType() != Type.IXFR) {
      return null;
    }
    if (query.getSection(Section.AUTHORITY).stream().findFirst().orElse(null)
        instanceof SOARecord soa) {
      return soa;
    }
    throw new RcodeException(Rcode.FORMERR, "An IXFR request needs the client's SOA record");
  }

  private ZoneRow readZone(DnsRequest request) throws SQLException {
    DnsRequest.Signer signer = request.requireSigner();
    DnsName domain = DnsName.fromName(request.message().getQuestion().getName());
    return zones.listZonesOfDomains(List.of(domain)).stream()
        .filter(row -> row.account().equals(signer.account()))
        .filter(row -> signer.credential().getScope().allowsZone(row.zone().id()))
        .findAny()
        .orElseThrow(() -> createNotAuthError(domain));
  }

  /**
   * A flattened name answers with a CNAME or with addresses, by type, which no zone can hold. A
   * signed zone has no stored signatures, so a secondary's answers would be bogus.
   */
  private static void checkSettings(Zone zone) {
    if (zone.status() == ZoneStatus.SUSPENDED) {
      throw new RcodeException(Rcode.REFUSED, "The zone is suspended: " + zone.domain());
    }
    if (SecondarySettings.isExpired(zone.settings())) {
      throw new RcodeException(
          Rcode.SERVFAIL, "The secondary zone has no current data: " + zone.domain());
    }
    if (QuerySettings.from(zone.settings()).flattenCnames()) {
      throw new RcodeException(
          Rcode.REFUSED, "A zone with flatten_cnames cannot be transferred: " + zone.domain());
    }
    if (KeySet.find(zone.settings()) != null) {
      throw new RcodeException(
          Rcode.REFUSED, "A zone with DNSSEC cannot be transferred: " + zone.domain());
    }
  }

  private boolean trySendDifference(DnsRequest request, ZoneRow row, SOARecord clientSoa)
      throws SQLException {
    Optional<ZoneDifference> difference =
        ZoneDifference.readSince(history, row.zone(), row.zoneVersion(), clientSoa.getSerial())
            .filter(found -> matchesSoa(clientSoa, found.earlierZone()))
            .filter(found -> ZoneTransfer.canSendDifference(row.zone(), found));
    difference.ifPresent(
        found -> new ZoneTransfer(request, GRACE_PERIOD).sendDifference(row.zone(), found));
    return difference.isPresent();
  }

  /**
   * Returns false if the client has its serial from another primary, as after a migration. Tools
   * such as dig send only a serial, with zeros in the other fields.
   */
  private static boolean matchesSoa(SOARecord clientSoa, Zone zone) {
    // Records compare without their TTLs, and their names without case.
    return clientSoa.getExpire() == 0
        || Responses.createRecords(clientSoa.getName(), ApexRecords.from(zone).soa())
            .contains(clientSoa);
  }

  private void sendZone(DnsRequest request, Zone zone) throws SQLException {
    ZoneStream stream =
        ZoneStream.openZone(database, zone.domain(), zone.id())
            .orElseThrow(() -> createNotAuthError(zone.domain()));
    try (stream) {
      checkSettings(stream.getZone());
      new ZoneTransfer(request, GRACE_PERIOD).sendZone(stream);
    } catch (VersionLostException e) {
      throw new RcodeException(Rcode.SERVFAIL, String.valueOf(e.getMessage()));
    }
  }

  private static RcodeException createNotAuthError(DnsName domain) {
    return new RcodeException(Rcode.NOTAUTH, "The key has no access to a zone " + domain);
  }
}
