package io.sablewire.api.transfer;

import static io.sablewire.api.write.WriteFixture.parseJson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.net.HostAndPort;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.api.write.WriteFixture;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.core.model.Zone;
import io.sablewire.runtime.dns.AddressPolicy;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.transfer.NotificationQueue;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Message;
import org.xbill.DNS.Opcode;
import org.xbill.DNS.SOARecord;
import org.xbill.DNS.Section;

/** All targets are loopback sockets of the test. */
class NotifierTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private WriteFixture fixture;
  private Notifier notifier;
  private Zone zone;

  /** A secondary that ignores its first messages, and answers the others. */
  private final class Target implements AutoCloseable {
    final DatagramSocket socket = new DatagramSocket(0, LOOPBACK);
    final BlockingQueue<Long> serials = new LinkedBlockingQueue<>();

    Target(int ignoredCount) throws IOException {
      var _ =
          threads.submit(
              () -> {
                for (int i = 0; ; i++) {
                  DatagramPacket packet = new DatagramPacket(new byte[512], 512);
                  socket.receive(packet);
                  Message message =
                      new Message(Arrays.copyOf(packet.getData(), packet.getLength()));
                  assertThat(message.getHeader().getOpcode()).isEqualTo(Opcode.NOTIFY);
                  serials.add(
                      ((SOARecord) message.getSection(Section.ANSWER).getFirst()).getSerial());
                  if (i >= ignoredCount) {
                    message.getHeader().setFlag(Flags.QR);
                    packet.setData(message.toWire());
                    socket.send(packet);
                  }
                }
              });
    }

    String getAddress() {
      return "127.0.0.1:" + socket.getLocalPort();
    }

    Long takeSerial() throws InterruptedException {
      return serials.poll(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }

    @Override
    public void close() {
      socket.close();
    }
  }

  @BeforeEach
  void createZone() throws Exception {
    fixture = new WriteFixture(TestPostgres.openDatabase(1));
    zone = fixture.createZone("notify.test");
    notifier =
        new Notifier(LOOPBACK, new AddressPolicy(List.of("127.0.0.0/8")), new PrometheusRegistry());
  }

  @AfterEach
  void closeDatabase() {
    threads.shutdownNow();
    threads.close();
    notifier.close();
    fixture.close();
  }

  @Test
  void repeatsANotifyOnlyToTheTargetThatHasNotAnswered() throws Exception {
    try (Target prompt = new Target(0);
        Target late = new Target(1)) {
      fixture.execute(createUpdate(prompt.getAddress(), late.getAddress()));
      startNotifier();
      waitUntilQueueIsEmpty();
      assertThat(late.serials).containsExactly(2L, 2L);
      assertThat(prompt.serials).containsExactly(2L);
    }
  }

  @Test
  void notifiesEachKindOfWriterOfTheZoneItself() throws Exception {
    try (Target target = new Target(0)) {
      startNotifier();
      fixture.execute(createUpdate(target.getAddress()));
      assertThat(target.takeSerial()).isEqualTo(2);
      fixture.execute(WriteFixture.createEdit(zone, "www", 1));
      assertThat(target.takeSerial()).isEqualTo(3);
      fixture.queryTexts(zone, "SELECT update_zone_settings(?, '{\"soa_ttl\": 5}')", zone.id());
      assertThat(target.takeSerial()).isEqualTo(4);

      fixture.execute(new WriteRequest.DeleteZone(new ZoneTarget(zone.id(), null)));
      waitUntilQueueIsEmpty();
      assertThat(target.serials).isEmpty();
    }
  }

  @Test
  void sendsANotifyThatALostNodeHadClaimed() throws Exception {
    try (Target target = new Target(0)) {
      fixture.execute(createUpdate(target.getAddress()));
      assertThat(new NotificationQueue(fixture.database.getShard(zone.id())).claimDue(List.of(), 9))
          .hasSize(1);
      startNotifier();
      assertThat(target.takeSerial()).isEqualTo(2);
    }
  }

  @Test
  void keepsAChangeThatFollowsTheAnsweredNotify() throws Exception {
    NotificationQueue queue = new NotificationQueue(fixture.database.getShard(zone.id()));
    fixture.execute(createUpdate("127.0.0.1:1"));
    NotificationQueue.Notification sent = queue.claimDue(List.of(), 9).getFirst();
    fixture.execute(WriteFixture.createEdit(zone, "www", 1));
    assertThat(queue.claimDue(List.of(new NotificationQueue.Outcome(sent, true)), 9))
        .map(due -> due.zone().serial())
        .containsExactly(3L);
  }

  @Test
  void refusesLoopbackTargetsUnlessTheyAreAllowed() throws Exception {
    try (Target target = new Target(0);
        NotifyClient client = new NotifyClient(LOOPBACK, new AddressPolicy(List.of()))) {
      assertThatThrownBy(
              () ->
                  new TransferOptions()
                      .createAddressCheck()
                      .apply(fixture.writer)
                      .submit(createUpdate(target.getAddress()))
                      .join())
          .hasMessageContaining("is not a public address");
      for (String host : List.of("127.0.0.1", "localhost")) {
        HostAndPort address = HostAndPort.fromParts(host, target.socket.getLocalPort());
        assertThat(client.sendNotify(zone, address).join())
            .isEqualTo(NotifyClient.Result.FORBIDDEN);
      }
      assertThat(target.serials).isEmpty();
    }
  }

  private WriteRequest createUpdate(String... targets) throws Exception {
    return new WriteRequest.UpdateZone(
        new ZoneTarget(zone.id(), null),
        null,
        parseJson("{'notify_targets':['%s']}".formatted(String.join("','", targets))));
  }

  private void startNotifier() {
    var _ =
        threads.submit(
            () -> {
              notifier.runNotifications(fixture.database.getShard(zone.id()));
              return notifier;
            });
  }

  private void waitUntilQueueIsEmpty() {
    await().atMost(TIMEOUT).until(() -> fixture.queryTexts(zone, "TABLE notifications").isEmpty());
  }
}
