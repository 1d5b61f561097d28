package io.sablewire.api.dnsupdate;

import io.sablewire.core.compile.ApexSettings;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Zone;
import java.util.List;
import org.xbill.DNS.Type;

/** The apex RRsets that come from settings, as an edge node at one version serves them. */
record ApexRecords(RRset soa, RRset nameservers) {
  static ApexRecords from(Zone zone) {
    ApexSettings settings = ApexSettings.from(zone.settings());
    RRset soa = settings.soa();
    return new ApexRecords(
        new RRset(
            Type.SOA,
            soa.ttl(),
            List.of(ApexSettings.withSerial(soa.rdata().getFirst(), zone.serial()))),
        settings.nameservers());
  }
}
