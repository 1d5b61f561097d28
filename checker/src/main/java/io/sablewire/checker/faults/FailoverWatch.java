package io.sablewire.checker.faults;

import io.sablewire.checker.client.Clients;
import io.sablewire.checker.client.Retries;
import io.sablewire.checker.history.Promise;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Detects failovers in a run without faults. */
public record FailoverWatch(Clients clients) {
  public void watchLeaders(Duration duration) throws IOException, InterruptedException {
    List<String> before = describeLeaders();
    Thread.sleep(duration);
    List<String> after = describeLeaders();
    if (!before.equals(after)) {
      clients
          .history()
          .appendViolation(Promise.NO_FALSE_FAILOVER, "before=" + before + ", after=" + after);
    }
  }

  private List<String> describeLeaders() throws IOException, InterruptedException {
    // A WAL file's name starts with its timeline, which every promotion increments.
    String sql =
        "SELECT left(pg_walfile_name(pg_current_wal_lsn()), 8) || ' ' || pg_postmaster_start_time()";
    return Retries.callUntilSuccess(
        () -> {
          List<String> leaders = new ArrayList<>(List.of(clients.log().describeLeaders()));
          for (int shard = 0; shard < clients.database().urls().size(); shard++) {
            leaders.addAll(clients.database().queryPrimary(shard, sql));
          }
          return leaders;
        });
  }
}
