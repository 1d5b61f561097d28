package io.sablewire.core.compile;

import com.fasterxml.jackson.databind.JsonNode;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Setting;
import io.sablewire.core.model.ZoneSettings;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Function;
import org.xbill.DNS.Type;

/** The apex RRsets that the settings define. The SOA has serial 0. */
public record ApexSettings(RRset nameservers, RRset soa, int negativeTtl) {
  /** The serial and the four timers that end SOA RDATA (RFC 1035 section 3.3.13). */
  private static final int SOA_NUMBER_BYTES = 20;

  private static final ApexSettings DEFAULTS = encodeSettings(ZoneSettings.DEFAULTS);

  public static ApexSettings from(ZoneSettings settings) {
    return settings.equals(ZoneSettings.DEFAULTS) ? DEFAULTS : encodeSettings(settings);
  }

  private static ApexSettings encodeSettings(ZoneSettings settings) {
    Function<Setting, JsonNode> values = setting -> settings.getValue(setting, Setting.Input.APEX);
    List<Bytes> nameservers =
        values.apply(Setting.NAMESERVERS).valueStream().map(ApexSettings::encodeName).toList();
    int soaTtl = values.apply(Setting.SOA_TTL).intValue();
    int minimum = values.apply(Setting.SOA_MINIMUM).intValue();
    ByteBuffer numbers =
        ByteBuffer.allocate(SOA_NUMBER_BYTES)
            .putInt(0)
            .putInt(values.apply(Setting.SOA_REFRESH).intValue())
            .putInt(values.apply(Setting.SOA_RETRY).intValue())
            .putInt(values.apply(Setting.SOA_EXPIRE).intValue())
            .putInt(minimum);
    Bytes soa =
        encodeName(values.apply(Setting.SOA_MNAME))
            .concat(encodeName(values.apply(Setting.SOA_RNAME)))
            .concat(Bytes.wrap(numbers.array()));
    return new ApexSettings(
        new RRset(Type.NS, values.apply(Setting.NS_TTL).intValue(), nameservers),
        new RRset(Type.SOA, soaTtl, List.of(soa)),
        Math.min(soaTtl, minimum));
  }

  /** Returns {@code soaRdata} with {@code serial}. */
  public static Bytes withSerial(Bytes soaRdata, long serial) {
    byte[] rdata = soaRdata.array().clone();
    ByteBuffer.wrap(rdata).putInt(rdata.length - SOA_NUMBER_BYTES, (int) serial);
    return Bytes.wrap(rdata);
  }

  private static Bytes encodeName(JsonNode name) {
    return Bytes.wrap(DnsName.parse(name.textValue()).key().toWire());
  }
}
