package io.sablewire.edge.dns;

import io.sablewire.core.model.RRset;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;

/** The content of a response before encoding. Entries are added in section order. */
final class Response {
  /**
   * One RRset of the response.
   *
   * @param section a {@link Section} constant
   * @param ttl replaces the TTL of {@code rrset}
   * @param isRequired whether a UDP response without this entry counts as truncated
   * @param isAuthoritative whether a signed response has signatures for it
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
  record Entry(
      int section,
      byte[] owner,
      RRset rrset,
      int ttl,
      boolean isRequired,
      boolean isAuthoritative,
      @Nullable RRset signatures) {
    Entry(int section, byte[] owner, RRset rrset, int ttl, boolean isRequired) {
      this(section, owner, rrset, ttl, isRequired, true, null);
    }

    /** For a delegation's NS records, glue and the CNAME that a DNAME yields. */
    Entry withoutAuthority() {
      return new Entry(section, owner, rrset, ttl, isRequired, false, null);
    }

    Entry withSignatures(RRset rrsigs) {
      return new Entry(section, owner, rrset, ttl, isRequired, isAuthoritative, rrsigs);
    }
  }

  /** States that {@code owner} answers only for {@code types}, which a signed response proves. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
  record Denial(byte[] owner, List<Integer> types, int ttl) {}

  final List<Entry> entries = new ArrayList<>(4);
  int rcode = Rcode.NOERROR;
  boolean isAuthoritative;
  boolean isSigned;
  boolean isTruncated;
  boolean hasFailedAlias;
  @Nullable Denial denial;

  /** Returns an empty response that makes the client repeat its query over TCP. */
  static Response createTruncated() {
    Response response = new Response();
    response.isAuthoritative = true;
    response.isTruncated = true;
    return response;
  }

  static Response createError(int rcode) {
    Response response = new Response();
    response.rcode = rcode;
    return response;
  }
}
