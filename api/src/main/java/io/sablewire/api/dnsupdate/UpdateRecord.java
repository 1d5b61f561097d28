package io.sablewire.api.dnsupdate;

import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.InvalidInputException;
import io.sablewire.core.model.RecordTypes;
import io.sablewire.core.rdata.RdataCodec;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Record;
import org.xbill.DNS.Type;

/**
 * An entry of the prerequisite or update section. Its class selects the operation.
 *
 * @param rdata canonical RDATA, or null if the entry refers to a whole RRset or name
 */
record UpdateRecord(DnsName name, int type, int dclass, int ttl, @Nullable Bytes rdata) {
  /** Converts {@code record}. {@code isUpdate} tells the update section from the prerequisites. */
  static UpdateRecord parse(Record record, DnsName domain, boolean isUpdate) {
    DnsName name = DnsName.fromName(record.getName());
    int dclass = record.getDClass();
    if (!name.isWithin(domain)) {
      throw new RcodeException(Rcode.NOTZONE, "%s is outside the zone %s".formatted(name, domain));
    }
    boolean hasRdata = dclass == DClass.IN || (isUpdate && dclass == DClass.NONE);
    try {
      if (!hasRdata && dclass != DClass.ANY && dclass != DClass.NONE) {
        throw new InvalidInputException("class must be IN, ANY or NONE");
      }
      if (!hasRdata && record.rdataToWireCanonical().length > 0) {
        throw new InvalidInputException("RDATA must be empty for this class");
      }
      if (record.getTTL() > (isUpdate && dclass == DClass.IN ? Integer.MAX_VALUE : 0)) {
        throw new InvalidInputException("ttl=%d is too large".formatted(record.getTTL()));
      }
      if (hasRdata || record.getType() != Type.ANY) {
        RecordTypes.checkDataType(record.getType());
      }
      Bytes rdata = null;
      if (hasRdata) {
        boolean isAddition = isUpdate && dclass == DClass.IN;
        rdata =
            isAddition ? RdataCodec.canonicalize(record) : RdataCodec.canonicalizeForLookup(record);
      }
      return new UpdateRecord(name, record.getType(), dclass, (int) record.getTTL(), rdata);
    } catch (InvalidInputException e) {
      throw new RcodeException(
          Rcode.FORMERR, "Invalid record at %s: %s".formatted(name, e.getMessage()));
    }
  }

  Bytes getRdata() {
    return Objects.requireNonNull(rdata);
  }

  RcodeException createError(int rcode, String reason) {
    return new RcodeException(rcode, "%s %s %s".formatted(name, Type.string(type), reason));
  }
}
