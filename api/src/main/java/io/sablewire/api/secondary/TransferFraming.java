package io.sablewire.api.secondary;

import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.Serials;
import io.sablewire.core.rdata.AnswerReader;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/**
 * Follows the SOA records of a response to AXFR (RFC 5936) or IXFR (RFC 1995), to find its kind and
 * its end. Does no I/O.
 */
final class TransferFraming {
  /** What the records so far show. */
  enum Kind {
    UNKNOWN,
    /** The first SOA is not newer than the client's, so the rest is not needed. */
    NOT_NEWER,
    INCREMENTAL,
    FULL
  }

  private final DnsName domain;
  private final @Nullable Long clientSerial;
  private Kind kind = Kind.UNKNOWN;
  private boolean isComplete;
  private long recordCount;
  private long serial;

  // Within an incremental response.
  private long appliedSerial;
  private boolean isDeleting;

  /** {@code clientSerial} is null if any version is accepted, which must then be sent in full. */
  TransferFraming(DnsName domain, @Nullable Long clientSerial) {
    this.domain = domain;
    this.clientSerial = clientSerial;
  }

  Kind getKind() {
    return kind;
  }

  boolean isComplete() {
    return isComplete;
  }

  long getRecordCount() {
    return recordCount;
  }

  /** Returns the primary's serial, after the first message. */
  long getSerial() {
    return serial;
  }

  void addMessage(byte[] wire) {
    AnswerReader answers = new AnswerReader(wire);
    long previousCount = recordCount;
    while (kind != Kind.NOT_NEWER && answers.readRecord()) {
      if (isComplete) {
        throw new TransferException("A record follows the final SOA record");
      }
      recordCount++;
      if (answers.getType() == Type.SOA) {
        addSoa(answers);
      } else if (recordCount == 1) {
        throw new TransferException("The response does not begin with an SOA record");
      } else if (recordCount == 2) {
        kind = Kind.FULL;
      }
    }
    if (recordCount == previousCount) {
      throw new TransferException("A message of the response has no records");
    }
  }

  private void addSoa(AnswerReader soa) {
    if (!soa.readOwner().equals(domain)) {
      throw new TransferException(
          "An SOA record is at %s, not at the apex".formatted(soa.readOwner()));
    }
    long found = soa.readSerial();
    if (recordCount == 1) {
      serial = found;
      if (clientSerial != null && !Serials.isNewer(serial, clientSerial)) {
        kind = Kind.NOT_NEWER;
        isComplete = true;
      }
    } else if (recordCount == 2 && clientSerial != null) {
      checkSerial(found, clientSerial);
      kind = Kind.INCREMENTAL;
      isDeleting = true;
    } else if (kind != Kind.INCREMENTAL) {
      checkSerial(found, serial);
      kind = Kind.FULL;
      isComplete = true;
    } else if (isDeleting) {
      appliedSerial = found;
      isDeleting = false;
    } else {
      checkSerial(found, appliedSerial);
      isComplete = found == serial;
      isDeleting = true;
    }
  }

  private void checkSerial(long found, long expected) {
    if (found != expected) {
      throw new TransferException(
          "Record %d is an SOA with serial=%d; expected serial=%d"
              .formatted(recordCount, found, expected));
    }
  }
}
