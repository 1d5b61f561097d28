package io.sablewire.api.dnssec;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sablewire.store.proto.StoreRpc.Site;
import java.util.List;
import org.junit.jupiter.api.Test;

class EdgeKeyCheckTest {
  @Test
  void requiresTheKeyOnEveryKnownNode() {
    Site current =
        Site.newBuilder().setIsReachable(true).addDnssecKeyIds(1).addDnssecKeyIds(-2).build();
    Site unreachable = Site.newBuilder().addDnssecKeyIds(1).build();
    Site earlierRelease = Site.newBuilder().setIsReachable(true).build();

    checkSites(current, current);
    assertThatThrownBy(() -> checkSites(current, unreachable, earlierRelease))
        .hasMessageContaining("2 edge nodes lack key_id=fffffffffffffffe");
    assertThatThrownBy(() -> checkSites()).hasMessageContaining("no edge node has reported");
  }

  private static void checkSites(Site... sites) {
    new EdgeKeyCheck(() -> List.of(sites)).checkKeyId("fffffffffffffffe");
  }
}
