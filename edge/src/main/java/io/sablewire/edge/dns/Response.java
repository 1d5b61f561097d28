package io.sablewire.edge.dns;

import io.sablewire.core.model.RRset;
import java.util.ArrayList;
import java.util.List;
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
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
  record Entry(int section, byte[] owner, RRset rrset, int ttl, boolean isRequired) {}

  final List<Entry> entries = new ArrayList<>(4);
  int rcode = Rcode.NOERROR;
  boolean isAuthoritative;

  static Response createError(int rcode) {
    Response response = new Response();
    response.rcode = rcode;
    return response;
  }
}
