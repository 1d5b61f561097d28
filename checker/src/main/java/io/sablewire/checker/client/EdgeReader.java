package io.sablewire.checker.client;

import com.fasterxml.jackson.databind.JsonNode;
import io.sablewire.checker.history.Event.DnsRead;
import io.sablewire.checker.history.Event.KeyRead;
import io.sablewire.checker.history.Event.KeyScan;
import io.sablewire.checker.history.Event.OwnerRead;
import io.sablewire.checker.history.History;
import io.sablewire.checker.history.RRset;
import io.sablewire.checker.model.KeyFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Message;
import org.xbill.DNS.Name;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Record;
import org.xbill.DNS.SOARecord;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/** Reads from one edge node and records each answer. Throws if the node does not answer. */
public record EdgeReader(Cluster.Node node, HttpCaller http, History history) {
  private static final Duration TIMEOUT = Duration.ofMillis(1500);
  private static final Duration SCAN_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration QUIESCENT_TIMEOUT = Duration.ofSeconds(60);
  private static final int SOA_NUMBER_BYTES = 20;

  public OwnerRead readOwner(String domain) throws IOException, InterruptedException {
    long start = History.readClock();
    JsonNode body = http.fetchJson(node.adminUrl() + "/v1/domains/" + domain, TIMEOUT);
    OwnerRead read =
        new OwnerRead(
            domain,
            node.name(),
            start,
            History.readClock(),
            body.required("version").asLong(),
            body.required("zone_id").asLong(0));
    history.appendEvent(read);
    return read;
  }

  /** Reads the keys of {@code name}, or of the whole domain if it is null. */
  public KeyRead readKeys(String domain, @Nullable String name, long minSequence, boolean quiescent)
      throws IOException, InterruptedException {
    String url =
        "%s/v1/domains/%s/keys?min_sequence=%d%s"
            .formatted(
                node.adminUrl(),
                domain,
                minSequence,
                name == null ? "" : "&name=" + RRset.qualifyName(name, domain));
    long start = History.readClock();
    HttpCaller.Response response = http.fetchResponse(url, quiescent ? QUIESCENT_TIMEOUT : TIMEOUT);
    long end = History.readClock();
    KeyRead read =
        new KeyRead(
            domain,
            node.name(),
            start,
            end,
            response.getNumericHeader("Sablewire-Version"),
            response.getNumericHeader("Sablewire-Sequence"),
            minSequence,
            name,
            quiescent,
            parseKeys(response));
    history.appendEvent(read);
    return read;
  }

  /** Reads all keys of a large domain, and records only their hash. */
  public void scanKeys(String domain) throws IOException, InterruptedException {
    long start = History.readClock();
    HttpCaller.Response response =
        http.fetchResponse(node.adminUrl() + "/v1/domains/" + domain + "/keys", SCAN_TIMEOUT);
    long end = History.readClock();
    SortedMap<String, String> keys = parseKeys(response);
    long version = response.getNumericHeader("Sablewire-Version");
    history.appendEvent(
        new KeyScan(
            domain, node.name(), start, end, version, keys.size(), KeyFormat.hashKeys(keys)));
  }

  private static SortedMap<String, String> parseKeys(HttpCaller.Response response)
      throws IOException {
    SortedMap<String, String> keys = new TreeMap<>();
    for (String line : response.body().lines().toList()) {
      JsonNode entry = History.JSON.readTree(line);
      keys.put(entry.required("key").asText(), entry.required("value").asText());
    }
    return keys;
  }

  /** Queries TXT at {@code name}, or SOA if it is empty. SERVFAIL counts as no answer. */
  public void queryDns(String domain, String name) throws IOException {
    Name owner = Name.fromString(RRset.qualifyName(name, domain));
    Message query =
        Message.newQuery(Record.newRecord(owner, name.isEmpty() ? Type.SOA : Type.TXT, DClass.IN));
    long start = History.readClock();
    Message response = new Message(Datagrams.exchangeBytes(node.dnsAddress(), query.toWire()));
    long end = History.readClock();
    if (response.getRcode() == Rcode.SERVFAIL
        || response.getHeader().getID() != query.getHeader().getID()
        || !query.getQuestion().equals(response.getQuestion())) {
      throw new IOException("No usable answer from node=" + node.name());
    }
    long serial =
        Stream.of(Section.ANSWER, Section.AUTHORITY)
            .flatMap(section -> response.getSection(section).stream())
            .mapToLong(record -> record instanceof SOARecord soa ? soa.getSerial() : -1)
            .max()
            .orElse(-1);
    List<String> records =
        response.getSection(Section.ANSWER).stream().map(EdgeReader::formatRecord).toList();
    String answer = KeyFormat.formatAnswer(Rcode.string(response.getRcode()), records);
    history.appendEvent(new DnsRead(domain, node.name(), start, end, serial, name, answer));
  }

  private static String formatRecord(Record record) {
    byte[] rdata = record.rdataToWireCanonical();
    if (record instanceof SOARecord) {
      ByteBuffer.wrap(rdata).putInt(rdata.length - SOA_NUMBER_BYTES, 0);
    }
    return KeyFormat.formatRecord(record.getTTL(), HexFormat.of().formatHex(rdata));
  }
}
