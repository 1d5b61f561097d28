package io.sablewire.edge.dns;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Master;
import org.xbill.DNS.Message;
import org.xbill.DNS.Name;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Record;
import org.xbill.DNS.SOARecord;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/** A zone, a query and the expected response from the public answer data set. */
public record AnswerCase(String file, JsonNode json) {
  // Tests run in their module's directory.
  private static final Path DIRECTORY = Path.of("../../shared/testdata/answers");
  private static final String FERRET_FILE = "ferret.jsonl";

  /** Loads all cases, or skips the calling test if the data set is absent. */
  public static List<AnswerCase> loadCases() throws IOException {
    assumeTrue(Files.isDirectory(DIRECTORY), "directory=" + DIRECTORY + " is absent");
    ObjectMapper mapper = new ObjectMapper();
    List<AnswerCase> cases = new ArrayList<>();
    for (String file : List.of(FERRET_FILE, "rfc4592.jsonl")) {
      for (String line : Files.readAllLines(DIRECTORY.resolve(file))) {
        cases.add(new AnswerCase(file, mapper.readTree(line)));
      }
    }
    assertThat(cases).hasSize(1008);
    return cases;
  }

  /** Parses zone file text. Relative names are relative to {@code origin}. */
  public static List<Record> parseRecords(String text, Name origin) throws IOException {
    List<Record> records = new ArrayList<>();
    try (Master master = new Master(new ByteArrayInputStream(text.getBytes(UTF_8)), origin)) {
      for (Record record = master.nextRecord(); record != null; record = master.nextRecord()) {
        records.add(record);
      }
    }
    return records;
  }

  /** Returns a query of class IN with RD clear and without EDNS. */
  public static Message createQuery(String name, int type) {
    Message query =
        Message.newQuery(Record.newRecord(Name.fromConstantString(name), type, DClass.IN));
    query.getHeader().unsetFlag(Flags.RD);
    return query;
  }

  public Message createQuery() {
    return createQuery(
        json.at("/query/name").asText(), Type.value(json.at("/query/type").asText()));
  }

  public String getZoneText() {
    return json.get("zone").asText();
  }

  public Name getOrigin() {
    return Name.fromConstantString(getZoneText().substring(0, getZoneText().indexOf(' ')));
  }

  /** Compares by the data set's rules, with {@code expectedSerial} as the expected SOA serial. */
  public void assertResponse(Message response, long expectedSerial) throws IOException {
    assertThat(Rcode.string(response.getRcode()))
        .as("rcode of %s", this)
        .isEqualTo(json.at("/expected/rcode").asText());
    assertThat(response.getHeader().printFlags().trim())
        .as("flags of %s", this)
        .isEqualToIgnoringCase(joinExpected("flags", " "));
    assertSection(response, Section.ANSWER, "answer", expectedSerial);
    if (response.getSection(Section.ANSWER).isEmpty()) {
      assertSection(response, Section.AUTHORITY, "authority", expectedSerial);
    }
    if (file.equals(FERRET_FILE)) {
      assertSection(response, Section.ADDITIONAL, "additional", expectedSerial);
    }
  }

  private void assertSection(Message response, int section, String field, long serial)
      throws IOException {
    // Text is compared because Record.equals ignores the TTL.
    List<String> expected =
        parseRecords(joinExpected(field, "\n"), Name.root).stream()
            .map(record -> record instanceof SOARecord soa ? replaceSerial(soa, serial) : record)
            .map(Record::toString)
            .toList();
    assertThat(response.getSection(section))
        .as("%s of %s", field, this)
        .map(Record::toString)
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  private String joinExpected(String field, String separator) {
    return json.get("expected")
        .get(field)
        .valueStream()
        .map(JsonNode::asText)
        .collect(Collectors.joining(separator));
  }

  private static SOARecord replaceSerial(SOARecord soa, long serial) {
    return new SOARecord(
        soa.getName(),
        DClass.IN,
        soa.getTTL(),
        soa.getHost(),
        soa.getAdmin(),
        serial,
        soa.getRefresh(),
        soa.getRetry(),
        soa.getExpire(),
        soa.getMinimum());
  }
}
