package io.sablewire.failover.agent;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.sablewire.failover.rules.ShardState;
import io.sablewire.failover.rules.StoredRecord;
import io.sablewire.runtime.Timeouts;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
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

  /** A key of its own, because agents of the previous release refuse unknown fields. */
  private final byte[] ancestryKey;

  private int preferredIndex;
  private StoredRecord record = StoredRecord.ABSENT;
  private byte @Nullable [] encodedAncestry;
  private long revision;
  private @Nullable StoredRecord pendingRecord;

  public ShardStore(HttpClient client, List<String> urls, String key) {
    this.client = client;
    this.urls = List.copyOf(urls);
    this.key = key.getBytes(UTF_8);
    ancestryKey = (key + "/ancestry").getBytes(UTF_8);
  }

  /** Returns the record as of the last successful call. */
  public ShardState getState() {
    return record.state();
  }

  public StoredRecord getRecord() {
    return record;
  }

  /** Replaces the record unless it has changed since the last call, and reads it. */
  public void updateState(ShardState next) throws IOException, InterruptedException {
    updateRecord(new StoredRecord(next, record.ancestry()));
  }

  /** Like {@link #updateState}, and also replaces the ancestry. */
  public void updateRecord(StoredRecord next) throws IOException, InterruptedException {
    pendingRecord = next;
    refreshState();
  }

  /** Reads the record, linearizably. After a return, no earlier update can still take effect. */
  public void refreshState() throws IOException, InterruptedException {
    Object bothKeys =
        Map.of("key", key, "range_end", Arrays.copyOf(ancestryKey, ancestryKey.length + 1));
    JsonNode range =
        pendingRecord == null
            ? sendHedged("kv/range", bothKeys)
            : sendHedged("kv/txn", createTransaction(pendingRecord, bothKeys))
                .findValue("response_range");
    pendingRecord = null;
    JsonNode stateEntry = findEntry(range, key);
    byte[] state = stateEntry.path("value").binaryValue();
    byte[] ancestry = findEntry(range, ancestryKey).path("value").binaryValue();
    record =
        new StoredRecord(
            state == null ? ShardState.ABSENT : JSON.readValue(state, ShardState.class),
            ancestry == null
                ? StoredRecord.ABSENT.ancestry()
                : JSON.readValue(ancestry, StoredRecord.Ancestry.class));
    revision = stateEntry.path("mod_revision").asLong(0);
    encodedAncestry = ancestry;
  }

  private static JsonNode findEntry(JsonNode range, byte[] expectedKey) throws IOException {
    for (JsonNode entry : range.path("kvs")) {
      if (Arrays.equals(entry.path("key").binaryValue(), expectedKey)) {
        return entry;
      }
    }
    return JSON.missingNode();
  }

  private Object createTransaction(StoredRecord next, Object range) throws IOException {
    List<Object> comparisons = new ArrayList<>();
    comparisons.add(Map.of("key", key, "target", "MOD", "mod_revision", revision));
    if (encodedAncestry != null) {
      // After a rollback of etcd, another record can have the same revision.
      comparisons.add(Map.of("key", ancestryKey, "target", "VALUE", "value", encodedAncestry));
    }
    Object read = Map.of("request_range", range);
    return Map.of(
        "compare", comparisons,
        "success",
            List.of(createPut(key, next.state()), createPut(ancestryKey, next.ancestry()), read),
        "failure", List.of(read));
  }

  private static Object createPut(byte[] key, Object value) throws IOException {
    return Map.of("request_put", Map.of("key", key, "value", JSON.writeValueAsBytes(value)));
  }

  /** If the member at {@code url} leads etcd, makes another member the leader. */
  void transferLeadership(String url) throws IOException, InterruptedException {
    JsonNode status = sendRequest(client, url, "maintenance/status", Map.of());
    String ownId = status.at("/header/member_id").asText();
    if (ownId.equals(status.path("leader").asText())) {
      for (JsonNode member :
          sendRequest(client, url, "cluster/member/list", Map.of()).path("members")) {
        if (!ownId.equals(member.path("ID").asText())) {
          sendRequest(
              client, url, "maintenance/transfer-leadership", Map.of("targetID", member.get("ID")));
          return;
        }
      }
    }
  }

  static JsonNode sendRequest(HttpClient client, String url, String method, Object body)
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
