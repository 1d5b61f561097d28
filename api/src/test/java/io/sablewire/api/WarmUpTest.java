package io.sablewire.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.api.write.WriteFixture;
import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.TestPostgres;
import io.vertx.core.Vertx;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class WarmUpTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final String COUNT_ROWS =
      """
      SELECT concat_ws(' ', (SELECT count(*) FROM domains), (SELECT count(*) FROM zones),
        (SELECT count(*) FROM changes), (SELECT count(*) FROM rrsets))
      """;

  private final Vertx vertx = Vertx.vertx();

  @AfterEach
  void closeVertx() {
    vertx.close().await();
  }

  @Test
  void completesItsRoundsAndSavesNothing() throws Exception {
    try (WriteFixture fixture = new WriteFixture(TestPostgres.openDatabase(2))) {
      WarmUp warmUp = new WarmUp(vertx, fixture.database, TIMEOUT);
      assertThat(warmUp.runRounds(() -> true)).isEqualTo(WarmUp.NEW_CLUSTER_ROUND_COUNT);

      Zone zone = fixture.createZone("shop.test");
      assertThat(warmUp.runRounds(() -> true)).isEqualTo(WarmUp.OUTAGE_ROUND_COUNT);
      assertThat(warmUp.runRounds(() -> false)).isEqualTo(WarmUp.MAX_ROUND_COUNT);
      assertThat(fixture.queryTexts(zone, COUNT_ROWS)).containsExactly("1 1 1 0");
      assertThat(new WarmUp(vertx, fixture.database, Duration.ZERO).runRounds(() -> false))
          .isZero();
    }
  }
}
