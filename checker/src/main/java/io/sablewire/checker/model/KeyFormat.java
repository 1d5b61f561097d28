package io.sablewire.checker.model;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import com.google.common.net.InetAddresses;
import io.sablewire.checker.history.RRset;
import io.sablewire.checker.history.ZoneState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.xbill.DNS.Type;

/**
 * The checker's own implementation of edge key format 1, in hexadecimal, whose string order is byte
 * order. It covers the record types and the ASCII names that the workload uses.
 */
public final class KeyFormat {
  /** The first byte of every key of a zone. Domain keys sort before it. */
  public static final String ZONE_KEY_TAG = "02";

  private static final HexFormat HEX = HexFormat.of();
  private static final Splitter LABELS = Splitter.on('.').omitEmptyStrings();

  /** Each creation sends these, because a deployment can have other defaults. */
  public static final Map<String, Object> INITIAL_SETTINGS =
      Map.ofEntries(
          Map.entry("min_ttl", 0),
          Map.entry("flatten_cnames", false),
          Map.entry("nameservers", List.of("ns1.sablewire.example.", "ns2.sablewire.example.")),
          Map.entry("ns_ttl", 86400),
          Map.entry("soa_mname", "ns1.sablewire.example."),
          Map.entry("soa_rname", "hostmaster.sablewire.example."),
          Map.entry("soa_ttl", 3600),
          Map.entry("soa_refresh", 7200),
          Map.entry("soa_retry", 3600),
          Map.entry("soa_expire", 1209600),
          Map.entry("soa_minimum", 300));

  private KeyFormat() {}

  /** Returns every key of a domain: a full rebuild. */
  public static SortedMap<String, String> compileDomain(String domain, List<ZoneState> zones) {
    SortedMap<String, String> keys = new TreeMap<>();
    for (ZoneState zone : zones) {
      if (zone.ownsDomain()) {
        String suspendedFlag = zone.status().equals("suspended") ? "01" : "00";
        keys.put("01" + encodeNameKey(domain), HEX.toHexDigits(zone.id()) + suspendedFlag);
      }
      keys.put(encodeZonePrefix(zone.id()) + "00", encodeMetadata(zone));
      keys.putAll(compileNames(zone));
      List<RRset> apex = new ArrayList<>(zone.rrsets());
      apex.removeIf(rrset -> !rrset.name().isEmpty());
      List<String> nameservers =
          ((List<?>) getSetting(zone, "nameservers")).stream().map(String::valueOf).toList();
      apex.add(new RRset("", "NS", getNumber(zone, "ns_ttl"), nameservers));
      apex.add(new RRset("", "SOA", getNumber(zone, "soa_ttl"), List.of(encodeSoa(zone))));
      keys.put(encodeKey(zone.id(), ""), encodeRRsets(apex));
    }
    return keys;
  }

  /** Returns the name keys of {@code zone}, without the apex SOA and NS. */
  public static SortedMap<String, String> compileNames(ZoneState zone) {
    SortedMap<String, String> keys = new TreeMap<>();
    zone.rrsets().stream()
        .collect(groupingBy(RRset::name))
        .forEach((name, rrsets) -> keys.put(encodeKey(zone.id(), name), encodeRRsets(rrsets)));
    return keys;
  }

  /** Returns a hash of {@code keys} that is the sum of the hashes of any partition of them. */
  public static long hashKeys(Map<String, String> keys) {
    return keys.entrySet().stream()
        .map(entry -> entry.getKey() + "=" + entry.getValue())
        .mapToLong(entry -> Hashing.murmur3_128().hashString(entry, US_ASCII).asLong())
        .sum();
  }

  public static String encodeKey(long zoneId, String name) {
    return encodeZonePrefix(zoneId) + "01" + encodeNameKey(name);
  }

  /** Returns the zone id of a metadata or name key, and 0 for a domain key. */
  public static long decodeZoneId(String key) {
    return key.startsWith(ZONE_KEY_TAG) ? HexFormat.fromHexDigitsToLong(key, 2, 18) : 0;
  }

  /** Returns a DNS answer in the form that is recorded: each record's TTL and RDATA. */
  public static String formatAnswer(String rcode, List<String> records) {
    return rcode + " " + records.stream().sorted().toList();
  }

  public static String formatRecord(long ttl, String rdata) {
    return ttl + ":" + rdata;
  }

  static int getNumber(ZoneState zone, String setting) {
    return ((Number) getSetting(zone, setting)).intValue();
  }

  /** Returns the SOA RDATA with serial 0. */
  static String encodeSoa(ZoneState zone) {
    return encodeWireName(getSetting(zone, "soa_mname").toString())
        + encodeWireName(getSetting(zone, "soa_rname").toString())
        + "00000000"
        + List.of("soa_refresh", "soa_retry", "soa_expire", "soa_minimum").stream()
            .map(setting -> HEX.toHexDigits(getNumber(zone, setting)))
            .collect(joining());
  }

  static String encodeRdata(String type, String text) {
    return switch (type) {
      case "A" -> HEX.formatHex(InetAddresses.forString(text).getAddress());
      case "TXT" -> encodeCharacterString(text.substring(1, text.length() - 1));
      case "NS", "CNAME", "DNAME" -> encodeWireName(text);
      case "SOA" -> text;
      default -> throw new IllegalArgumentException("The workload never writes type=" + type);
    };
  }

  private static Object getSetting(ZoneState zone, String setting) {
    return requireNonNull(zone.settings().getOrDefault(setting, INITIAL_SETTINGS.get(setting)));
  }

  private static String encodeMetadata(ZoneState zone) {
    int flags = getSetting(zone, "flatten_cnames").equals(true) ? 8 : 0;
    for (RRset rrset : zone.rrsets()) {
      flags |= rrset.name().startsWith("*") ? 1 : 0;
      flags |= rrset.type().equals("NS") ? 2 : 0;
      flags |= rrset.type().equals("DNAME") ? 4 : 0;
    }
    return HEX.toHexDigits((byte) flags)
        + HEX.toHexDigits(getNumber(zone, "min_ttl"))
        + HEX.toHexDigits(Math.min(getNumber(zone, "soa_ttl"), getNumber(zone, "soa_minimum")))
        + encodeSoa(zone);
  }

  private static String encodeRRsets(List<RRset> rrsets) {
    return rrsets.stream()
        .sorted(Comparator.comparingInt(rrset -> Type.value(rrset.type())))
        .map(
            rrset ->
                HEX.toHexDigits((short) Type.value(rrset.type()))
                    + HEX.toHexDigits(rrset.ttl())
                    + prependLength(
                        rrset.records().stream()
                            .map(text -> encodeRdata(rrset.type(), text))
                            .sorted()
                            .distinct()
                            .map(KeyFormat::prependLength)
                            .collect(joining())))
        .collect(joining());
  }

  private static String prependLength(String bytes) {
    return HEX.toHexDigits((short) (bytes.length() / 2)) + bytes;
  }

  private static String encodeZonePrefix(long zoneId) {
    return ZONE_KEY_TAG + HEX.toHexDigits(zoneId);
  }

  private static String encodeNameKey(String name) {
    return LABELS.splitToList(name).reversed().stream()
        .map(label -> HEX.formatHex(label.getBytes(US_ASCII)) + "00")
        .collect(joining());
  }

  private static String encodeWireName(String name) {
    return LABELS.splitToStream(name).map(KeyFormat::encodeCharacterString).collect(joining())
        + "00";
  }

  private static String encodeCharacterString(String text) {
    return HEX.toHexDigits((byte) text.length()) + HEX.formatHex(text.getBytes(US_ASCII));
  }
}
