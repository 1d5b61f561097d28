package io.sablewire.failover.agent;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
  void findsAMemberThatFollowsTheLeaderButCommitsNothing() throws Exception {
    putRecords("a", 7, "current");
    putRecords("b", 7, "current");
    putStatus("a", "a", 90);

    for (int index = 0; index < 2 * MemberComparison.MIN_STUCK_COUNT; index++) {
      // It is cut off at first, and then catches up slowly.
      boolean isCutOff = index < MemberComparison.MIN_STUCK_COUNT;
      putStatus("c", isCutOff ? "0" : "a", isCutOff ? 1 : index);
      assertThat(comparison.findDivergedId("c")).isEmpty();
    }
    putStatus("c", "a", 50);
    for (int count = 1; count < MemberComparison.MIN_STUCK_COUNT; count++) {
      assertThat(comparison.findDivergedId("c")).isEmpty();
    }
    assertThat(comparison.findDivergedId("c")).contains("c");
  }

  private void putRecords(String url, int revision, String value) {
    replies.put(
        url + "/kv/range",
        Map.of("header", Map.of("member_id", url, "revision", revision), "kvs", List.of(value)));
  }

  private void putStatus(String url, String leader, int raftIndex) {
    replies.put(
        url + "/maintenance/status",
        Map.of("header", Map.of("member_id", url), "leader", leader, "raftIndex", raftIndex));
  }

  private JsonNode findReply(String url, String method, Object body) {
    return JSON.valueToTree(replies.getOrDefault(url + "/" + method, Map.of()));
  }
}
