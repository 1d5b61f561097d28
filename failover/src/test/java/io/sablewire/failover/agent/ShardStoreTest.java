package io.sablewire.failover.agent;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.sablewire.failover.rules.History.Timeline;
import io.sablewire.failover.rules.Run;
import io.sablewire.failover.rules.ShardState;
import io.sablewire.failover.rules.ShardState.Report;
import io.sablewire.failover.rules.StoredRecord;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * Opens records that the agents of release f822414 saved in etcd: after one failover, and during an
 * election between a donor and a voter.
 */
class ShardStoreTest {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final String KEY = "sablewire/shard-0";
  private static final Run VOTER = new Run("database-3", "127.1.0.6:8000", "5e337a85dd7086f7");

  private volatile byte[] storedValue;

  @Test
  void opensTheRecordOfAStableShard() throws Exception {
    ShardState state = readAndRewrite("stable.json");

    assertThat(state.history().findNewest()).isEqualTo(new Timeline(3, 18121248));
    assertThat(state.primary().node()).isEqualTo("database-2");
    assertThat(state.trustsRun(VOTER)).isTrue();
    assertThat(state.isElecting()).isFalse();
  }

  @Test
  void opensTheRecordOfAnElection() throws Exception {
    ShardState state = readAndRewrite("electing.json");

    assertThat(state.isElecting()).isTrue();
    assertThat(state.reports().get("database-2").isDonor()).isTrue();
    assertThat(state.reports())
        .containsEntry("database-3", new Report(VOTER, 20973080, false, null, 20973080L));
  }

  /** A starting agent rewrites the record, and that release's agents refuse unknown fields. */
  private ShardState readAndRewrite(String name) throws Exception {
    byte[] saved = Files.readAllBytes(Path.of("src/test/resources/release-records/f822414", name));
    storedValue = saved;
    HttpServer etcd =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    etcd.createContext("/v3/kv/", this::answerRequest);
    etcd.start();
    try (HttpClient client = HttpClient.newHttpClient()) {
      String url = "http://127.0.0.1:" + etcd.getAddress().getPort();
      ShardStore store = new ShardStore(client, List.of(url), KEY);
      store.refreshState();
      assertThat(store.getRecord().descendsFrom(StoredRecord.ABSENT)).isTrue();
      store.updateState(store.getState());
      assertThat(storedValue).isNotSameAs(saved);
      assertThat(JSON.readTree(storedValue)).isEqualTo(JSON.readTree(saved));
      return store.getState();
    } finally {
      etcd.stop(0);
    }
  }

  private void answerRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      JsonNode put = JSON.readTree(exchange.getRequestBody()).findValue("request_put");
      if (put != null) {
        storedValue = put.get("value").binaryValue();
      }
      Object entry = Map.of("key", KEY.getBytes(UTF_8), "value", storedValue, "mod_revision", 7);
      Object range = Map.of("kvs", List.of(entry));
      byte[] body = JSON.writeValueAsBytes(put == null ? range : Map.of("response_range", range));
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
