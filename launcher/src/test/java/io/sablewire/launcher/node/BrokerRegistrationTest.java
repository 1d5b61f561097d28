package io.sablewire.launcher.node;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Node;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BrokerRegistrationTest {
  private static final NodeSpec OWN = new NodeSpec(Role.LOG, 4, "own", Map.of(), 0, false, null);

  @ParameterizedTest
  @ValueSource(strings = {"own", "predecessor"})
  void takesTheIdOnlyFromItselfOrAPredecessor(String host) {
    assertThatCode(() -> checkRegisteredHost(host)).doesNotThrowAnyException();
    assertThatThrownBy(() -> checkRegisteredHost("successor"))
        .hasMessage("node=log-4 was replaced by host=successor");
  }

  private static void checkRegisteredHost(String host) {
    List<Node> brokers = List.of(new Node(1, "peer", 8000), new Node(4, host, 8000));
    BrokerRegistration.checkHost(brokers, OWN, List.of("predecessor"));
  }
}
