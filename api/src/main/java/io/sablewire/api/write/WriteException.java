package io.sablewire.api.write;

import io.sablewire.core.dnssec.KeySet;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.Zone;
import org.jspecify.annotations.Nullable;

/** A write that is not confirmed. Nothing changed, unless the reason is {@code OUTCOME_UNKNOWN}. */
public final class WriteException extends RuntimeException {
  /** Why a write is not confirmed. */
  public enum Reason {
    /** The credential was revoked, or expired, before the commit. */
    UNAUTHENTICATED,
    /** The credential's limits forbid the write, or its account is suspended. */
    FORBIDDEN,
    /** The write would raise the account's zones or records above their limit. */
    QUOTA_EXCEEDED,
    /** The zone does not exist, is deleted or belongs to another account. */
    NOT_FOUND,
    /**
     * The account already has a zone of this name, a takeover is not confirmed, or an import was
     * cleaned up.
     */
    CONFLICT,
    /** A revert would remove most RRsets, and is not confirmed. */
    UNCONFIRMED_DELETION,
    /** An import has more edits left to keep than its last round may merge. */
    PENDING_EDITS,
    /** The zone changed after {@code ifMatchVersion}. */
    PRECONDITION_FAILED,
    /** The request breaks a rule of the model. */
    INVALID,
    /** The request reads or writes more bytes than one write may. */
    TOO_LARGE,
    /** The account has more than its share of writes in progress. Retry after a second. */
    OVERLOADED,
    /** The database or the domain lock was unavailable until the timeout. */
    UNAVAILABLE,
    /** The write may be committed. If it is, the outbox delivers it. */
    OUTCOME_UNKNOWN
  }

  private final Reason reason;

  public WriteException(Reason reason, String message) {
    this(reason, message, null);
  }

  public WriteException(Reason reason, String message, @Nullable Throwable cause) {
    super(message, cause, false, false);
    this.reason = reason;
  }

  /** Refuses an unconfirmed activation of {@code domain} at or below the zone {@code owner}. */
  public static WriteException createTakeoverError(DnsName domain, Zone owner, String account) {
    String dnssecWarning =
        owner.domain().equals(domain) && KeySet.find(owner.settings()) != null
            ? " That zone is signed and keeps its keys, so validators reject the new zone's answers while its DS record is in the parent or in caches."
            : "";
    return new WriteException(
        Reason.CONFLICT,
        "This would take over the names at and below %s from the %s zone %s (id %d) of account '%s'.%s To confirm, repeat it with \"allow_takeover\": true (--allow-takeover)"
            .formatted(domain, owner.status(), owner.domain(), owner.id(), account, dnssecWarning));
  }

  public Reason getReason() {
    return reason;
  }
}
