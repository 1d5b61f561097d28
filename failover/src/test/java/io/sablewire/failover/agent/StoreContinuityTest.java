package io.sablewire.failover.agent;

import static io.sablewire.failover.agent.StoreContinuity.isContinuous;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StoreContinuityTest {
  private static final List<String> URLS = List.of("a", "b", "c");
  private static final Map<String, String> RECORDED = Map.of("a", "1", "b", "2", "c", "3");

  @Test
  void acceptsOneSilentMemberUnlessItIsLocal() {
    Map<String, String> current = Map.of("a", "1", "b", "2");

    assertThat(isContinuous(RECORDED, current, URLS, "a")).isTrue();
    assertThat(isContinuous(RECORDED, current, URLS, null)).isTrue();
    assertThat(isContinuous(RECORDED, current, URLS, "c")).isFalse();
    assertThat(isContinuous(RECORDED, Map.of("a", "1"), URLS, "a")).isFalse();
  }

  @Test
  void rejectsARestartedOrUnrecordedMember() {
    assertThat(isContinuous(RECORDED, Map.of("a", "1", "b", "2", "c", "4"), URLS, "a")).isFalse();
    assertThat(isContinuous(Map.of(), RECORDED, URLS, "a")).isFalse();
  }
}
