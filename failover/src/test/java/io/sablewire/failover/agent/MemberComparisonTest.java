package io.sablewire.failover.agent;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MemberComparisonTest {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final Map<String, Object> replies = new HashMap<>();
  private final MemberComparison comparison =
      new MemberComparison(this::findReply, List.of("a", "b", "c"));

  @Test
  void findsOnlyTheMemberThatDiffersFromTwoEqualOnes() throws Exception {
    putRecords("a", 7, "current");
    putRecords("b", 7, "current");
    putRecords("c", 7, "abandoned");

    assertThat(comparison.findDivergedId("a")).isEmpty();
    assertThat(comparison.findDivergedId("b")).isEmpty();
    assertThat(comparison.findDivergedId("c")).contains("c");
  }

  @Test
  void ignoresAnUpdateBetweenTheReadsAndAMissingPeer() throws Exception {
    putRecords("a", 7, "earlier");
    putRecords("c", 8, "later");
    assertThat(comparison.findDivergedId("c")).isEmpty();

    putRecords("b", 8, "later");
    assertThat(comparison.findDivergedId("c")).isEmpty();
  }

  @Test
  void findsAStuckMemberOnlyIfItsStateIsNoneOfItsPeers() throws Exception {
    putRecords("a", 7, "current");
    putRecords("b", 7, "current");
    putRecords("c", "serializable", 5, "earlier");
    assertThat(comparison.findDivergedId("c")).as("compacted revision").isEmpty();

    putRecords("a", "revision", 7, "earlier");
    assertThat(comparison.findDivergedId("c")).as("stalled disk").isEmpty();

    putRecords("c", "serializable", 5, "abandoned");
    assertThat(comparison.findDivergedId("c")).contains("c");

    replies.remove("arevision");
    putRecords("c", "serializable", 8, "abandoned");
    assertThat(comparison.findDivergedId("c")).contains("c");
  }

  private void putRecords(String url, int revision, String value) {
    putRecords(url, "", revision, value);
  }

  private void putRecords(String url, String option, int revision, String value) {
    replies.put(
        url + option,
        Map.of("header", Map.of("member_id", url, "revision", revision), "kvs", List.of(value)));
  }

  private JsonNode findReply(String url, String method, Object body) {
    JsonNode request = JSON.valueToTree(body);
    String option = Stream.of("serializable", "revision").filter(request::has).findAny().orElse("");
    return JSON.valueToTree(replies.getOrDefault(url + option, Map.of()));
  }
}
