package io.sablewire.api.dnsupdate;

import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.RRset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Type;

/** The prerequisite section of an UPDATE message (RFC 2136 section 3.2). */
final class Prerequisites {
  private record RRsetKey(DnsName name, int type) {}

  private final List<UpdateRecord> existenceChecks = new ArrayList<>();
  private final Map<RRsetKey, Set<Bytes>> expectedRdata = new LinkedHashMap<>();

  Prerequisites(List<UpdateRecord> records) {
    for (UpdateRecord record : records) {
      if (record.dclass() == DClass.IN) {
        expectedRdata
            .computeIfAbsent(new RRsetKey(record.name(), record.type()), _ -> new TreeSet<>())
            .add(record.getRdata());
      } else {
        existenceChecks.add(record);
      }
    }
  }

  /** Throws unless all prerequisites hold. {@code reader} returns the RRsets of a name by type. */
  void checkAll(Function<DnsName, Map<Integer, RRset>> reader) {
    for (UpdateRecord record : existenceChecks) {
      Map<Integer, RRset> rrsets = reader.apply(record.name());
      boolean isNameCheck = record.type() == Type.ANY;
      boolean exists = isNameCheck ? !rrsets.isEmpty() : rrsets.containsKey(record.type());
      if (record.dclass() == DClass.ANY && !exists) {
        throw record.createError(isNameCheck ? Rcode.NXDOMAIN : Rcode.NXRRSET, "does not exist");
      }
      if (record.dclass() == DClass.NONE && exists) {
        throw record.createError(isNameCheck ? Rcode.YXDOMAIN : Rcode.YXRRSET, "exists");
      }
    }
    expectedRdata.forEach(
        (key, expected) -> {
          RRset actual = reader.apply(key.name()).get(key.type());
          if (actual == null || !actual.rdata().equals(List.copyOf(expected))) {
            throw new RcodeException(
                Rcode.NXRRSET,
                "%s %s differs from the prerequisite"
                    .formatted(key.name(), Type.string(key.type())));
          }
        });
  }
}
