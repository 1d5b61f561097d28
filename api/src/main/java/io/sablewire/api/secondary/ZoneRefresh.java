package io.sablewire.api.secondary;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.common.net.InetAddresses;
import io.sablewire.api.auth.CredentialCheck;
import io.sablewire.api.http.ProblemResponses;
import io.sablewire.api.write.RetryGuard;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.api.write.ZoneWriter;
import io.sablewire.core.model.SecondarySettings;
import io.sablewire.core.model.Serials;
import io.sablewire.core.model.Setting;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.zonedb.history.Actor;
import io.sablewire.zonedb.query.ZoneQueries;
import io.sablewire.zonedb.query.ZoneRow;
import io.sablewire.zonedb.transfer.RefreshQueue.Claim;
import io.sablewire.zonedb.transfer.RefreshQueue.Outcome;
import java.sql.SQLException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One refresh of a secondary zone (RFC 1034 section 4.3.5). Each write requires the version of the
 * zone that was read before the primary was asked, so a refresh that has lost its lease cannot
 * replace a newer transfer. Not thread-safe.
 */
final class ZoneRefresh {
  private static final int MAX_ERROR_LENGTH = 1000;
  private static final Duration MIN_DELAY = Duration.ofSeconds(1);
  private static final Duration MAX_DELAY = Duration.ofDays(1);

  /** The time that a refresh gets although the zone's expire time ends sooner. */
  private static final Duration MIN_RUN_TIME = Duration.ofSeconds(5);

  /** Asks the database whether the refresh still has its lease. */
  interface LeaseCheck {
    boolean holdsLease() throws SQLException;
  }

  /** What all refreshes of a node share. */
  record Services(
      ZoneQueries zones, ZoneWriter writer, PrimaryClient client, AccountChecks accounts) {}

  private final Services services;
  private final Claim claim;
  private final BooleanSupplier isLeaseLost;
  private final Stopwatch stopwatch = Stopwatch.createStarted();
  private final List<String> errors = new ArrayList<>();
  private ZoneRow row;
  private boolean needsAxfr;
  private boolean isConfirmed;

  /** The run time at which the refresh is cancelled to expire the zone. Other threads read it. */
  private volatile Duration timeout = ChronoUnit.FOREVER.getDuration();

  /** The serial of a primary whose transfer has failed. */
  private @Nullable Long missedSerial;

  private ZoneRefresh(Services services, Claim claim, BooleanSupplier isLeaseLost)
      throws SQLException {
    this.services = services;
    this.claim = claim;
    this.isLeaseLost = isLeaseLost;
    row = readZone(services, claim);
    needsAxfr = claim.needsAxfr();
    Duration remaining = getTimeToExpiry();
    if (remaining != null && !SecondarySettings.isExpired(row.zone().settings())) {
      timeout = Comparators.max(stopwatch.elapsed().plus(remaining), MIN_RUN_TIME);
    }
  }

  static Outcome runRefresh(
      Services services, Claim claim, BooleanSupplier isLeaseLost, LeaseCheck lease)
      throws SQLException {
    ZoneRefresh refresh = new ZoneRefresh(services, claim, isLeaseLost);
    refresh.askPrimaries();
    refresh.updateExpiry(lease);
    return refresh.createOutcome();
  }

  private static ZoneRow readZone(Services services, Claim claim) throws SQLException {
    return services
        .zones()
        .findZone(claim.lease().zoneId())
        .filter(
            found -> !found.isDeleted() && SecondarySettings.isSecondary(found.zone().settings()))
        .orElseThrow(() -> new TransferException("The zone is no secondary zone any more"));
  }

  /**
   * Asks the primaries that have sent a NOTIFY and, unless one of them succeeds, all the others.
   */
  private void askPrimaries() throws SQLException {
    CredentialCheck account = services.accounts().createCheck(row.account());
    if (row.zone().status() == ZoneStatus.SUSPENDED
        || account.getState() == CredentialCheck.State.SUSPENDED) {
      errors.add("The zone or its account is suspended");
      return;
    }
    List<Primary> primaries = Primary.listPrimaries(row.zone().settings());
    for (boolean hasNotified : List.of(true, false)) {
      for (int i = 0; i < primaries.size() && !isCancelled(); i++) {
        if (hasNotified == ((claim.notifiedMask() >> i & 1) != 0)) {
          askPrimary(primaries.get(i), account);
        }
      }
      if (isCurrent()) {
        return;
      }
    }
    if (isCancelled()) {
      errors.add("The SOA's expire time has ended");
    }
  }

  private boolean isCancelled() {
    return isLeaseLost.getAsBoolean() || stopwatch.elapsed().compareTo(timeout) > 0;
  }

  private boolean isCurrent() {
    return isConfirmed
        && (missedSerial == null || !Serials.isNewer(missedSerial, row.zone().serial()));
  }

  private void askPrimary(Primary primary, CredentialCheck account) throws SQLException {
    Zone zone = row.zone();
    if (!Primary.listPrimaries(zone.settings()).contains(primary)) {
      return;
    }
    String host = primary.address().getHost();
    Actor actor =
        new Actor(
            null,
            InetAddresses.isInetAddress(host) ? InetAddresses.forString(host) : null,
            Actor.Interface.TRANSFER);
    PrimaryClient.Request request =
        new PrimaryClient.Request(
            zone, createTarget(account.withActor(actor), this::isCancelled), primary);
    boolean isForced = needsAxfr || !SecondarySettings.isTransferred(zone.settings());
    long serial = zone.serial();
    try {
      if (!isForced) {
        serial = services.client().readSerial(request);
      }
      if (isForced || Serials.isNewer(serial, zone.serial())) {
        if (claim.hasImportJob()) {
          services.client().awaitRunningJob(request.target());
        }
        serial = services.client().transferZone(request, isForced);
        needsAxfr = false;
        row = readZone(services, claim);
      }
      if (serial == row.zone().serial()) {
        isConfirmed = true;
        timeout = ChronoUnit.FOREVER.getDuration();
      } else {
        throw new TransferException(
            "The primary has serial=%d, which is not newer than serial=%d; to accept it, request a full transfer"
                .formatted(serial, row.zone().serial()));
      }
    } catch (Exception e) {
      if (e instanceof InterruptedException) {
        Thread.currentThread().interrupt();
      }
      if (Serials.isNewer(serial, zone.serial())) {
        missedSerial = missedSerial == null ? serial : Serials.selectNewer(missedSerial, serial);
      }
      errors.add(primary.address() + ": " + describeError(e));
      // The cause may have been another write, or the transfer may have been saved.
      row = readZone(services, claim);
    }
  }

  private ZoneTarget createTarget(CredentialCheck credential, BooleanSupplier isAbandoned) {
    return new ZoneTarget(
        row.zone().id(),
        row.account(),
        row.zoneVersion(),
        isAbandoned,
        new RetryGuard(null, RetryGuard.NO_DEADLINE, null, credential));
  }

  /** Returns a text that the zone's owner may see, and that PostgreSQL can store. */
  private static String describeError(Exception error) {
    String message =
        error instanceof TransferException
            ? error.getMessage()
            : ProblemResponses.classifyFailure(error).getMessage();
    return CharMatcher.javaIsoControl().replaceFrom(String.valueOf(message), '?');
  }

  /** Returns null if the zone has never been transferred, and so cannot expire. */
  private @Nullable Duration getTimeToExpiry() {
    if (!SecondarySettings.isTransferred(row.zone().settings())) {
      return null;
    }
    return isConfirmed
        ? getExpiryTime()
        : requireNonNullElse(claim.timeToExpiry(), getExpiryTime()).minus(stopwatch.elapsed());
  }

  private Duration getExpiryTime() {
    return Comparators.max(MIN_DELAY, readTimer(Setting.SOA_EXPIRE));
  }

  private Duration readTimer(Setting setting) {
    return Duration.ofSeconds(
        row.zone().settings().getValue(setting, Setting.Input.APEX).intValue());
  }

  private void updateExpiry(LeaseCheck lease) throws SQLException {
    Duration remaining = getTimeToExpiry();
    boolean wasExpired = SecondarySettings.isExpired(row.zone().settings());
    boolean hasEnded = remaining != null && !remaining.isPositive();
    // The next holder of a lost lease may have confirmed the serial, which changes no version.
    if (wasExpired ? isConfirmed : hasEnded && lease.holdsLease()) {
      ObjectNode patch =
          JsonNodeFactory.instance
              .objectNode()
              .put(Setting.TRANSFER_EXPIRED.toString(), wasExpired ? null : Boolean.TRUE);
      Actor actor = new Actor(null, null, Actor.Interface.TRANSFER);
      services
          .writer()
          .submit(
              new WriteRequest.UpdateZone(
                  createTarget(CredentialCheck.NONE.withActor(actor), isLeaseLost), null, patch))
          .join();
    }
  }

  /**
   * After a failure, the delay doubles from 1 s up to the SOA's retry time, and is no shorter than
   * the attempt was. A random tenth spreads the zones that were created together.
   */
  private Outcome createOutcome() {
    Duration backoff = Duration.ofSeconds(1L << Math.min(claim.failureCount(), 20));
    Duration delay =
        isCurrent()
            ? readTimer(Setting.SOA_REFRESH)
            : Comparators.min(
                readTimer(Setting.SOA_RETRY), Comparators.max(backoff, stopwatch.elapsed()));
    delay =
        Comparators.min(delay, MAX_DELAY)
            .multipliedBy(ThreadLocalRandom.current().nextInt(900, 1001))
            .dividedBy(1000);
    Duration remaining = getTimeToExpiry();
    if (remaining != null && remaining.isPositive()) {
      // An SOA's refresh time may exceed its expire time.
      delay = Comparators.min(delay, isCurrent() ? remaining.dividedBy(2) : remaining);
    }
    return new Outcome(
        isConfirmed,
        isCurrent() ? null : Ascii.truncate(String.join("; ", errors), MAX_ERROR_LENGTH, "..."),
        remaining == null ? Duration.ZERO : getExpiryTime(),
        Comparators.max(delay, MIN_DELAY));
  }
}
