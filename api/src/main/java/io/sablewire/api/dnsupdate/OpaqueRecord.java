package io.sablewire.api.dnsupdate;

import org.xbill.DNS.Compression;
import org.xbill.DNS.DNSInput;
import org.xbill.DNS.DNSOutput;
import org.xbill.DNS.Name;
import org.xbill.DNS.Record;
import org.xbill.DNS.Tokenizer;

/** A record of any type whose RDATA dnsjava copies, and neither refuses nor normalizes. */
final class OpaqueRecord extends Record {
  private static final long serialVersionUID = 1;

  private final byte[] rdata;

  OpaqueRecord(Name owner, int type, int dclass, long ttl, byte[] rdata) {
    super(owner, type, dclass, 0);
    // The superclass refuses a TTL above 2^31 - 1, which needs a signed error response.
    this.ttl = ttl;
    this.rdata = rdata;
  }

  @Override
  protected void rrToWire(DNSOutput output, Compression compression, boolean isCanonical) {
    output.writeByteArray(rdata);
  }

  @Override
  protected String rrToString() {
    return unknownToString(rdata);
  }

  @Override
  protected void rrFromWire(DNSInput input) {
    throw new UnsupportedOperationException();
  }

  @Override
  protected void rdataFromString(Tokenizer tokenizer, Name origin) {
    throw new UnsupportedOperationException();
  }
}
