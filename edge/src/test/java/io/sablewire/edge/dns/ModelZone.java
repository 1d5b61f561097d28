package io.sablewire.edge.dns;

import com.google.common.base.Splitter;
import io.sablewire.core.build.MissingImageException;
import io.sablewire.core.keys.DomainValue;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.NameValue;
import io.sablewire.core.keys.ZoneMetadata;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.ZoneTraits;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/**
 * One version of the zone d0.test. Its text is a list of "name:type:data", in which the name "." is
 * the apex, and a name alone has no records.
 */
public record ModelZone(NavigableMap<NameKey, NameRecords> names) {
  public static final DnsName DOMAIN = DnsName.parse("d0.test");

  public static ModelZone parse(String text) {
    return new ModelZone(new TreeMap<>()).applyEdits(".:TXT:apex " + text);
  }

  public ModelZone applyEdits(String text) {
    NavigableMap<NameKey, NameRecords> edited = new TreeMap<>(names);
    for (String entry : Splitter.on(' ').omitEmptyStrings().split(text)) {
      List<String> fields = Splitter.on(':').splitToList(entry);
      NameKey name = DnsName.parse(fields.getFirst()).key();
      edited.compute(name, (_, _) -> fields.size() == 1 ? null : parseRecords(name, fields));
    }
    return new ModelZone(edited);
  }

  private static NameRecords parseRecords(NameKey name, List<String> fields) {
    int type = Type.value(fields.get(1));
    String suffix = type == Type.CNAME || type == Type.NS ? ".d0.test" : ".test";
    Bytes rdata = Bytes.wrap(DnsName.parse(fields.get(2) + suffix).toName().toWire());
    return new NameRecords(name, List.of(new RRset(type, 60, List.of(rdata))));
  }

  /** Returns the zone's logical keys. */
  public NavigableMap<Bytes, Bytes> compileKeys(long zoneId) {
    NavigableMap<Bytes, Bytes> keys = new TreeMap<>();
    ZoneTraits traits = ZoneTraits.NONE;
    for (NameRecords records : names.values()) {
      traits = traits.include(records);
      keys.put(EdgeKeys.getNameKey(zoneId, records.name()), NameValue.encode(records));
    }
    Bytes soaRdata = Bytes.wrap(new byte[22]);
    keys.put(
        EdgeKeys.getMetadataKey(zoneId),
        new ZoneMetadata(traits, false, false, false, 0, 60, ZoneMetadata.UNSIGNED, soaRdata)
            .encode());
    return keys;
  }

  /** Returns a store that has this zone alone, as plain keys in a map. */
  public DnsSnapshot createSnapshot(long serial) {
    MemoryDnsStore store = new MemoryDnsStore();
    store.keys.putAll(compileKeys(1));
    store.keys.put(EdgeKeys.getDomainKey(DOMAIN), new DomainValue(1, false).encode());
    store.domainVersions.put(EdgeKeys.getDomainKey(DOMAIN), serial);
    return store;
  }

  /** Returns the response code and every record, with glue and the serial. */
  public static String queryResponse(DnsSnapshot snapshot, String name, int type) {
    Response response = resolveName(snapshot, name, type);
    return response.entries.stream()
        .map(entry -> entry.section() + "/" + Bytes.wrap(entry.owner()) + "/" + entry.rrset())
        .collect(Collectors.joining(" ", Rcode.string(response.rcode) + " ", ""))
        .strip();
  }

  /**
   * Queries TXT, and returns the first label of each RRset's data outside the additional section,
   * followed by the response code if the response is negative.
   */
  public static String querySummary(DnsSnapshot snapshot, String name) {
    Response response = resolveName(snapshot, name, Type.TXT);
    List<String> labels =
        response.entries.stream()
            .filter(entry -> entry.section() != Section.ADDITIONAL)
            .map(
                entry ->
                    entry.rrset().type() == Type.SOA
                        ? Rcode.string(response.rcode)
                        : WireName.fromWire(entry.rrset().rdata().getFirst().array())
                            .name()
                            .toName()
                            .getLabelString(0))
            .toList();
    return labels.isEmpty() ? Rcode.string(response.rcode) : String.join(" ", labels);
  }

  /** A missing image is SERVFAIL, as in the responder. */
  private static Response resolveName(DnsSnapshot snapshot, String name, int type) {
    String absolute = name.equals("@") ? "d0.test." : name + ".d0.test.";
    Query query = Query.decode(AnswerCase.createQuery(absolute, type).toWire());
    try {
      return QueryResolver.resolveQuestion(snapshot, query.question());
    } catch (MissingImageException e) {
      return Response.createError(Rcode.SERVFAIL);
    }
  }
}
