package io.sablewire.api.dnsupdate;

import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import io.sablewire.core.compile.QuerySettings;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnssecRules;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.history.RRsetChange;
import io.sablewire.zonedb.transfer.ZoneDifference;
import io.sablewire.zonedb.transfer.ZoneStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Type;

/**
 * Sends one AXFR (RFC 5936) or IXFR (RFC 1995) response, with the TTLs that edge nodes serve. Each
 * method blocks until the socket has accepted the last message.
 */
final class ZoneTransfer {
  private static final int MAX_PENDING_MESSAGES = 16;
  // A transfer holds a slot, so a client must keep up.
  private static final long MAX_WAIT_NANOS_PER_BYTE = 1000;
  // However far ahead it is. Below the timeout of waiting transfers and GenerationLease.EXPIRY.
  private static final long MAX_WAIT_NANOS = Duration.ofMinutes(2).toNanos();
  // For a client that has fallen behind to read the queued messages and the SERVFAIL.
  private static final Duration ERROR_DELIVERY_TIMEOUT = Duration.ofSeconds(30);

  private final DnsRequest request;
  private final TransferEncoder encoder;
  private final Queue<CompletableFuture<Void>> pendingMessages = new ArrayDeque<>();
  private long remainingWaitNanos;
  private boolean isPresigned;

  /** The client may fall behind the minimum rate by {@code gracePeriod} in total. */
  ZoneTransfer(DnsRequest request, Duration gracePeriod) {
    remainingWaitNanos = gracePeriod.toNanos();
    this.request = request;
    encoder =
        new TransferEncoder(request.message(), request.requireSigner().key(), this::sendMessage);
  }

  /** Sends the SOA alone, which tells an IXFR client that it is current. */
  void sendSoa(Zone zone) {
    finishWithSoa(zone);
  }

  void sendZone(ZoneStream stream) {
    for (NameRecords records : stream.getFirstNames()) {
      records.rrsets().forEach(rrset -> encoder.checkRRset(records.name(), rrset));
    }
    Zone zone = stream.getZone();
    isPresigned = DnssecRules.isPresigned(zone.settings());
    int minTtl = getMinTtl(zone);
    RRset nameservers = ApexRecords.from(zone).nameservers();
    addSoa(zone);
    encoder.addRRset(NameKey.APEX, nameservers, nameservers.ttl());
    stream.forEachName(
        records -> {
          for (RRset rrset : records.rrsets()) {
            addRRset(records.name(), rrset, Math.max(rrset.ttl(), minTtl));
          }
        });
    finishWithSoa(zone);
  }

  /** Returns false if a setting has changed the TTLs of RRsets that the difference omits. */
  static boolean canSendDifference(Zone zone, ZoneDifference difference) {
    return getMinTtl(zone) == getMinTtl(difference.earlierZone());
  }

  /** Sends one condensed difference sequence (RFC 1995 section 5). */
  void sendDifference(Zone zone, ZoneDifference difference) {
    Zone earlier = difference.earlierZone();
    isPresigned = DnssecRules.isPresigned(zone.settings());
    int minTtl = getMinTtl(zone);
    RRsetChange nameservers =
        new RRsetChange(
            NameKey.APEX,
            Type.NS,
            ApexRecords.from(earlier).nameservers(),
            ApexRecords.from(zone).nameservers());
    addSoa(zone);
    addSoa(earlier);
    addRemovedRecords(nameservers, 0);
    difference.rrsets().forEach(change -> addRemovedRecords(change, minTtl));
    addSoa(zone);
    addRemovedRecords(nameservers.invert(), 0);
    difference.rrsets().forEach(change -> addRemovedRecords(change.invert(), minTtl));
    finishWithSoa(zone);
  }

  /** Adds the records that {@code change} removes. A new TTL replaces all of them. */
  private void addRemovedRecords(RRsetChange change, int minTtl) {
    RRset before = change.before();
    if (before == null) {
      return;
    }
    int ttl = Math.max(before.ttl(), minTtl);
    RRset after = change.after();
    if (after == null || Math.max(after.ttl(), minTtl) != ttl) {
      addRRset(change.name(), before, ttl);
      return;
    }
    Set<Bytes> removed = Sets.difference(Set.copyOf(before.rdata()), Set.copyOf(after.rdata()));
    if (!removed.isEmpty()) {
      addRRset(change.name(), new RRset(before.type(), ttl, removed), ttl);
    }
  }

  private void addRRset(NameKey owner, RRset rrset, int ttl) {
    if (isPresigned && rrset.type() == Type.RRSIG) {
      DnssecRules.splitSignatures(rrset).forEach(part -> encoder.addRRset(owner, part, part.ttl()));
    } else {
      encoder.addRRset(owner, rrset, ttl);
    }
  }

  private static int getMinTtl(Zone zone) {
    return QuerySettings.from(zone.settings()).minTtl();
  }

  private void addSoa(Zone zone) {
    RRset soa = ApexRecords.from(zone).soa();
    encoder.addRRset(NameKey.APEX, soa, soa.ttl());
  }

  private void finishWithSoa(Zone zone) {
    addSoa(zone);
    encoder.flushMessage();
    awaitPendingMessages(0);
    request.exchange().suspendIdleTimeout(Duration.ZERO);
  }

  private void sendMessage(byte[] wire) {
    remainingWaitNanos =
        Math.min(MAX_WAIT_NANOS, remainingWaitNanos + wire.length * MAX_WAIT_NANOS_PER_BYTE);
    request.exchange().suspendIdleTimeout(ERROR_DELIVERY_TIMEOUT.plusNanos(remainingWaitNanos));
    pendingMessages.add(request.exchange().streamMessage(wire));
    awaitPendingMessages(MAX_PENDING_MESSAGES);
  }

  private void awaitPendingMessages(int maxCount) {
    while (pendingMessages.size() > maxCount) {
      long startNanos = System.nanoTime();
      try {
        Uninterruptibles.getUninterruptibly(
            pendingMessages.remove(), Duration.ofNanos(remainingWaitNanos));
      } catch (ExecutionException e) {
        throw new RcodeException(Rcode.SERVFAIL, "The client closed the connection");
      } catch (TimeoutException e) {
        throw new RcodeException(
            Rcode.SERVFAIL, "The client reads the transfer at less than 1 MB/s");
      }
      remainingWaitNanos -= System.nanoTime() - startNanos;
    }
  }
}
