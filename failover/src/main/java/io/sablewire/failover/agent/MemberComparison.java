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
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the etcd member that has committed entries which the other two have lost, after one of
 * those voted with an old disk. Raft never truncates them, so the member serves an abandoned record
 * or applies nothing more. Not thread-safe.
 */
public final class MemberComparison {
  /**
   * The checks in a row that must find a member at one index, behind the leader that it follows.
   */
  static final int MIN_STUCK_COUNT = 6;

  private static final Logger LOG = LoggerFactory.getLogger(MemberComparison.class);
  private static final Duration CHECK_INTERVAL = Timeouts.scaleMillis(3000);
  private static final Object ALL_RECORDS =
      Map.of("key", "sablewire/".getBytes(UTF_8), "range_end", "sablewire0".getBytes(UTF_8));

  /** Returns a missing node if the member does not answer. */
  interface Transport {
    JsonNode callMember(String url, String method, Object body) throws InterruptedException;
  }

  private record Stall(String memberId, long raftIndex, int checkCount) {}

  private final Transport transport;
  private final List<String> urls;
  private final Map<String, Stall> stallsByUrl = new HashMap<>();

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
    Stall previous = stallsByUrl.remove(url);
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
    if (own.has("header")) {
      return Optional.of(own.at("/header/member_id").asText());
    }
    Stall stall = observeStall(url, peers.getFirst(), previous);
    if (stall == null) {
      return Optional.empty();
    }
    stallsByUrl.put(url, stall);
    return stall.checkCount() >= MIN_STUCK_COUNT ? Optional.of(stall.memberId()) : Optional.empty();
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

  /** A member that is stopped, paused or cut off follows no leader, and does not count. */
  private @Nullable Stall observeStall(String url, String peerUrl, @Nullable Stall previous)
      throws InterruptedException {
    JsonNode peer = transport.callMember(peerUrl, "maintenance/status", Map.of());
    JsonNode own = transport.callMember(url, "maintenance/status", Map.of());
    long index = own.path("raftIndex").asLong();
    if (!own.has("leader")
        || !own.get("leader").equals(peer.get("leader"))
        || index >= peer.path("raftIndex").asLong()) {
      return null;
    }
    String id = own.at("/header/member_id").asText();
    boolean isUnchanged =
        previous != null && previous.memberId().equals(id) && previous.raftIndex() == index;
    return new Stall(id, index, previous != null && isUnchanged ? previous.checkCount() + 1 : 1);
  }

  private List<String> listPeers(String url) {
    return urls.stream().filter(other -> !other.equals(url)).toList();
  }

  private JsonNode readRecords(String url) throws InterruptedException {
    return transport.callMember(url, "kv/range", ALL_RECORDS);
  }

  private static boolean isEqual(JsonNode first, JsonNode second) {
    return first.at("/header/revision").equals(second.at("/header/revision"))
        && first.path("kvs").equals(second.path("kvs"));
  }
}
