package io.sablewire.systemtests.api;

import static io.sablewire.systemtests.api.RawClient.formatRRset;
import static io.sablewire.systemtests.api.UpdateTarget.OPERATOR;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sablewire.systemtests.api.RawClient.TestZone;
import org.junit.jupiter.api.Test;

class RetryHeadersTest {
  private static final String KEY = "Idempotency-Key";
  private static final String DEADLINE = "Sablewire-Deadline";
  private static final String OLD_VALUE = formatRRset("a.~", "A", "192.0.2.1");
  private static final String NEW_VALUE = formatRRset("a.~", "A", "192.0.2.2");

  @Test
  void keepsALaterWriteWhenAnEarlierOneArrivesAgain() {
    TestZone zone = OPERATOR.createZone();
    JsonNode first = OPERATOR.patchRRsets(zone, OLD_VALUE, KEY, "one").expectStatus(200);
    OPERATOR.patchRRsets(zone, NEW_VALUE, KEY, "two").expectStatus(200);

    assertThat(OPERATOR.patchRRsets(zone, OLD_VALUE, KEY, "one").expectStatus(200))
        .isEqualTo(first);
    OPERATOR.patchRRsets(zone, OLD_VALUE, KEY, "two").expectProblem(422, "different request");
    OPERATOR.patchRRsets(zone, OLD_VALUE, KEY, "k".repeat(256)).expectProblem(400, KEY);
    OPERATOR.patchRRsets(zone, OLD_VALUE, DEADLINE, "1000").expectProblem(503, "nothing changed");
    OPERATOR.patchRRsets(zone, OLD_VALUE, DEADLINE, "soon").expectProblem(400, DEADLINE);
    assertThat(OPERATOR.listRRsets(zone)).containsExactly("a.~ 300 A 192.0.2.2");

    TestZone otherZone = OPERATOR.createZone();
    OPERATOR.patchRRsets(otherZone, OLD_VALUE, KEY, "two").expectStatus(200);
    assertThat(OPERATOR.listRRsets(otherZone)).containsExactly("a.~ 300 A 192.0.2.1");
  }
}
