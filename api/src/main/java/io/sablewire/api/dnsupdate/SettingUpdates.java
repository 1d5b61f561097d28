package io.sablewire.api.dnsupdate;

import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Type;

/**
 * Updates of the SOA and the apex NS records, which are zone settings. A message passes if RFC 2136
 * section 3.4.2 ignores these updates, or if together they change nothing.
 */
final class SettingUpdates {
  /** The serial and the four timers end the RDATA of an SOA record. */
  private static final int SOA_NUMBER_BYTES = 20;

  private SettingUpdates() {}

  static boolean isSettingUpdate(UpdateRecord update, DnsName domain) {
    return update.type() == Type.SOA || (update.type() == Type.NS && update.name().equals(domain));
  }

  /** Throws REFUSED if the setting {@code updates} would change {@code apex}. */
  static void checkUnchanged(List<UpdateRecord> updates, DnsName domain, ApexRecords apex) {
    Set<Bytes> nameservers = new HashSet<>(apex.nameservers().rdata());
    int ttl = apex.nameservers().ttl();
    for (UpdateRecord update : updates) {
      if (!update.name().equals(domain)) {
        continue;
      }
      if (update.type() == Type.SOA) {
        // The subtraction overflows as the serial arithmetic of RFC 1982 does.
        if (update.dclass() == DClass.IN
            && readSerial(update.getRdata()) - readSerial(apex.soa().rdata().getFirst()) > 0) {
          throw createRefusal(domain, "SOA");
        }
      } else if (update.dclass() == DClass.IN) {
        nameservers.add(update.getRdata());
        ttl = update.ttl();
      } else if (update.dclass() == DClass.NONE && nameservers.size() > 1) {
        nameservers.remove(update.getRdata());
      }
    }
    if (!nameservers.equals(Set.copyOf(apex.nameservers().rdata()))) {
      throw createRefusal(domain, "NS");
    }
    if (ttl != apex.nameservers().ttl()) {
      throw createRefusal(domain, "NS ttl=" + apex.nameservers().ttl());
    }
  }

  private static int readSerial(Bytes soa) {
    return ByteBuffer.wrap(soa.array()).getInt(soa.length() - SOA_NUMBER_BYTES);
  }

  private static RcodeException createRefusal(DnsName domain, String subject) {
    return new RcodeException(
        Rcode.REFUSED,
        "%s %s is a zone setting; change it through the HTTP API".formatted(domain, subject));
  }
}
