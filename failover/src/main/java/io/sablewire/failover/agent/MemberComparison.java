package io.sablewire.failover.agent;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.sablewire.runtime.Timeouts;
import java.io.IOException;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the etcd member that has committed entries which the other two have lost, after one of
 * those voted with an old disk. Raft never truncates them, so the member serves an abandoned record
 * or applies nothing more.
 */
public final class MemberComparison {
  private static final Logger LOG = LoggerFactory.getLogger(MemberComparison.class);
  private static final Duration CHECK_INTERVAL = Timeouts.scaleMillis(3000);
  private static final Map<String, Object> ALL_RECORDS =
      Map.of("key", "sablewire/".getBytes(UTF_8), "range_end", "sablewire0".getBytes(UTF_8));

  /** Returns a missing node if the member does not answer. */
  interface Transport {
    JsonNode callMember(String url, String method, Object body) throws InterruptedException;
  }

  private final Transport transport;
  private final List<String> urls;

  public MemberComparison(HttpClient client, List<String> urls) {
    this(
        (url, method, body) -> {
          try {
            return ShardStore.sendRequest(client, url, method, body);
          } catch (IOException _) {
            return MissingNode.getInstance();
          }
        },
        urls);
  }

  MemberComparison(Transport transport, List<String> urls) {
    this.transport = transport;
    this.urls = List.copyOf(urls);
  }

  /** Returns the id of the member at {@code url} if it has diverged from two others that agree. */
  public Optional<String> findDivergedId(String url) throws InterruptedException {
    List<String> peers = listPeers(url);
    if (peers.size() < 2) {
      return Optional.empty();
    }
    // Reads are linearizable, so no update lies between two that are equal.
    JsonNode before = readRecords(peers.getFirst());
    JsonNode own = readRecords(url);
    if (!before.has("header")
        || isEqual(before, own)
        || !isEqual(before, readRecords(peers.getLast()))) {
      return Optional.empty();
    }
    return own.has("header")
        ? Optional.of(readMemberId(own))
        : compareLocalState(url, peers.getFirst());
  }

  /** A removed member exits, and rejoins without its data at its next start. */
  void removeDivergedMembers() {
    try {
      while (true) {
        Thread.sleep(CHECK_INTERVAL);
        for (String url : urls) {
          Optional<String> id = findDivergedId(url);
          if (id.isPresent()) {
            LOG.warn("Removing the etcd member at url={}, which has diverged from the others", url);
            transport.callMember(
                listPeers(url).getFirst(), "cluster/member/remove", Map.of("ID", id.get()));
          }
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * A member that is merely behind, as with a stalled disk, has one of its peer's earlier states.
   */
  private Optional<String> compareLocalState(String url, String peerUrl)
      throws InterruptedException {
    JsonNode own = readRecords(url, "serializable", true);
    long revision = readRevision(own);
    if (revision <= 0) {
      return Optional.empty();
    }
    JsonNode current = readRecords(peerUrl);
    // This read fails if the revision is compacted, which proves nothing.
    JsonNode earlier = readRecords(peerUrl, "revision", revision);
    boolean hasDiverged =
        (current.has("header") && readRevision(current) < revision)
            || (earlier.has("header") && !earlier.path("kvs").equals(own.path("kvs")));
    return hasDiverged ? Optional.of(readMemberId(own)) : Optional.empty();
  }

  private JsonNode readRecords(String url) throws InterruptedException {
    return transport.callMember(url, "kv/range", ALL_RECORDS);
  }

  private JsonNode readRecords(String url, String option, Object value)
      throws InterruptedException {
    Map<String, Object> request = new HashMap<>(ALL_RECORDS);
    request.put(option, value);
    return transport.callMember(url, "kv/range", request);
  }

  private static long readRevision(JsonNode reply) {
    return reply.at("/header/revision").asLong();
  }

  private static String readMemberId(JsonNode reply) {
    return reply.at("/header/member_id").asText();
  }

  private List<String> listPeers(String url) {
    return urls.stream().filter(other -> !other.equals(url)).toList();
  }

  private static boolean isEqual(JsonNode first, JsonNode second) {
    return readRevision(first) == readRevision(second)
        && first.path("kvs").equals(second.path("kvs"));
  }
}
