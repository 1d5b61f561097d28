package io.sablewire.failover.agent;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.sablewire.failover.rules.ShardState;
import io.sablewire.runtime.Timeouts;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Reads and replaces a shard's record through etcd's JSON gateway. Not thread-safe. */
public final class ShardStore {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Duration REQUEST_TIMEOUT = Timeouts.scaleMillis(2000);

  /** After this delay, a request is repeated on the next member while the first stays open. */
  private static final Duration HEDGE_DELAY = Timeouts.scaleMillis(150);

  private record Reply(int urlIndex, @Nullable String body, String error) {}

  private final HttpClient client;
  private final List<String> urls;
  private final byte[] key;
  private int preferredIndex;
  private ShardState state = ShardState.ABSENT;
  private long revision;
  private @Nullable ShardState pendingState;

  public ShardStore(HttpClient client, List<String> urls, String key) {
    this.client = client;
    this.urls = List.copyOf(urls);
    this.key = key.getBytes(UTF_8);
  }

  /** Returns the record as of the last successful call. */
  public ShardState getState() {
    return state;
  }

  /** Replaces the record unless it has changed since the last call, and reads it. */
  public void updateState(ShardState next) throws IOException, InterruptedException {
    pendingState = next;
    refreshState();
  }

  /** Reads the record, linearizably. After a return, no earlier update can still take effect. */
  public void refreshState() throws IOException, InterruptedException {
    JsonNode range;
    if (pendingState == null) {
      range = sendHedged("kv/range", Map.of("key", key));
    } else {
      Object read = Map.of("request_range", Map.of("key", key));
      Object put =
          Map.of("request_put", Map.of("key", key, "value", JSON.writeValueAsBytes(pendingState)));
      Object comparison = Map.of("key", key, "target", "MOD", "mod_revision", revision);
      range =
          sendHedged(
                  "kv/txn",
                  Map.of(
                      "compare", List.of(comparison),
                      "success", List.of(put, read),
                      "failure", List.of(read)))
              .findValue("response_range");
      pendingState = null;
    }
    JsonNode entry = range.path("kvs").path(0);
    long nextRevision = entry.path("mod_revision").asLong(0);
    if (nextRevision != revision) {
      state =
          nextRevision == 0
              ? ShardState.ABSENT
              : JSON.readValue(entry.required("value").binaryValue(), ShardState.class);
      revision = nextRevision;
    }
  }

  /** If the member at {@code url} leads etcd, makes another member the leader. */
  void transferLeadership(String url) throws IOException, InterruptedException {
    JsonNode status = sendRequest(url, "maintenance/status", Map.of());
    String ownId = status.at("/header/member_id").asText();
    if (ownId.equals(status.path("leader").asText())) {
      for (JsonNode member : sendRequest(url, "cluster/member/list", Map.of()).path("members")) {
        if (!ownId.equals(member.path("ID").asText())) {
          sendRequest(url, "maintenance/transfer-leadership", Map.of("targetID", member.get("ID")));
          return;
        }
      }
    }
  }

  private JsonNode sendRequest(String url, String method, Object body)
      throws IOException, InterruptedException {
    return JSON.readTree(
        client.send(createRequest(url, method, body), HttpResponse.BodyHandlers.ofString()).body());
  }

  /** Repeating an update is harmless, because only one can find the expected revision. */
  private JsonNode sendHedged(String method, Object body) throws IOException, InterruptedException {
    BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();
    long deadline = System.nanoTime() + REQUEST_TIMEOUT.toNanos();
    String error = "timeout=" + REQUEST_TIMEOUT;
    int openCount = 0;
    for (int attempt = 0; System.nanoTime() - deadline < 0; attempt++) {
      int index = (preferredIndex + attempt) % urls.size();
      openCount++;
      var _ =
          client
              .sendAsync(
                  createRequest(urls.get(index), method, body),
                  HttpResponse.BodyHandlers.ofString())
              .handle(
                  (response, failure) ->
                      replies.add(
                          failure == null && response.statusCode() == 200
                              ? new Reply(index, response.body(), "")
                              : new Reply(
                                  index, null, failure == null ? response.body() : "" + failure)));
      Reply reply = replies.poll(HEDGE_DELAY.toNanos(), TimeUnit.NANOSECONDS);
      for (; reply != null; reply = replies.poll()) {
        if (reply.body() != null) {
          preferredIndex = reply.urlIndex();
          return JSON.readTree(reply.body());
        }
        error = reply.error();
        openCount--;
      }
      if (openCount == 0 && attempt + 1 >= urls.size()) {
        break;
      }
    }
    throw new IOException("etcd at urls=%s did not answer: %s".formatted(urls, error));
  }

  private static HttpRequest createRequest(String url, String method, Object body)
      throws IOException {
    return HttpRequest.newBuilder(URI.create(url + "/v3/" + method))
        .timeout(REQUEST_TIMEOUT)
        .POST(HttpRequest.BodyPublishers.ofByteArray(JSON.writeValueAsBytes(body)))
        .build();
  }
}
