package io.sablewire.checker.workload;

import static io.sablewire.checker.workload.OperationGenerator.pickElement;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.EvictingQueue;
import io.sablewire.checker.client.Clients;
import io.sablewire.checker.client.Cluster.Node;
import io.sablewire.checker.client.Datagrams;
import io.sablewire.checker.client.Retries;
import io.sablewire.checker.history.Event.Count;
import io.sablewire.checker.history.Promise;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.random.RandomGenerator;
import org.xbill.DNS.Message;
import org.xbill.DNS.Name;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.TSIG;
import org.xbill.DNS.Type;
import org.xbill.DNS.Update;

/**
 * Sends TSIG-signed RFC 2136 updates to a zone of its own, one at a time. It repeats the same bytes
 * until they are acknowledged, and replays earlier messages. Each must take exactly one version.
 */
final class SignedUpdater {
  private static final String ACCOUNT = "checker-signed";
  private static final int REPLAYABLE_COUNT = 100;

  private final Clients clients;
  private final String domain;
  private final List<String> addresses;
  private final long zoneId;
  private final TSIG key;
  private final Queue<byte[]> savedMessages = EvictingQueue.create(REPLAYABLE_COUNT);
  private long sentCount;
  private long savedCount;

  SignedUpdater(Clients clients, String domain) throws IOException, InterruptedException {
    this.clients = clients;
    this.domain = domain;
    addresses = listAddresses(clients);
    zoneId = Retries.callUntilSuccess(() -> clients.api().ensureZone(domain, ACCOUNT));
    JsonNode credential = Retries.callUntilSuccess(() -> clients.api().createTsigKey(ACCOUNT));
    key =
        new TSIG(
            TSIG.HMAC_SHA256,
            credential.required("name").asText(),
            credential.required("secret").asText());
  }

  /** Returns the RFC 2136 listeners of the cluster. */
  static List<String> listAddresses(Clients clients) {
    return clients.cluster().nodes().stream()
        .map(Node::dnsUpdateAddress)
        .filter(Objects::nonNull)
        .toList();
  }

  void sendUpdate(RandomGenerator random) throws IOException, InterruptedException {
    Update update = new Update(Name.fromString(domain));
    update.replace(Name.fromString("last." + domain), Type.TXT, 60, "u" + ++sentCount);
    update.setTSIG(key);
    byte[] message = update.toWire(Message.MAXLENGTH);
    Retries.waitUntil(
        "NOERROR for update number=" + sentCount,
        Retries.RECOVERY_TIMEOUT,
        () -> sendMessage(random, message) == Rcode.NOERROR);
    savedCount++;
    savedMessages.add(message);
    try {
      sendMessage(random, pickElement(random, List.copyOf(savedMessages)));
    } catch (IOException e) {
      // A replay must change nothing, whatever its reply.
    }
  }

  /** Compares the zone's version with the number of messages. An abandoned one may be saved. */
  void checkVersion() throws IOException, InterruptedException {
    long version =
        Retries.callUntilSuccess(
            () -> clients.database().readVersion(clients.database().findShard(zoneId), domain));
    clients.history().appendEvent(new Count("signed_updates", savedCount));
    if (version > sentCount + 1 || version < savedCount + 1) {
      clients
          .history()
          .appendViolation(
              version > sentCount + 1 ? Promise.NO_REPLAY : Promise.DURABLE,
              "domain=%s has version=%d after its creation, sentCount=%d and savedCount=%d"
                  .formatted(domain, version, sentCount, savedCount));
    }
  }

  private int sendMessage(RandomGenerator random, byte[] message) throws IOException {
    return new Message(Datagrams.exchangeBytes(pickElement(random, addresses), message)).getRcode();
  }
}
