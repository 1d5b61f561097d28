package io.sablewire.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Properties;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KafkaOptionsTest {
  @TempDir Path directory;

  @Test
  void derivesCallTimeoutsFromARaisedRequestTimeout() throws IOException {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      KafkaOptions options = createOptions(server.getLocalPort(), "request.timeout.ms=30000 \r\n");
      Properties producer = options.createProducerProperties("test");
      assertThat(producer).containsEntry("delivery.timeout.ms", "60000");

      // The constructors refuse timeouts that contradict each other.
      new KafkaProducer<>(producer).close(Duration.ZERO);
      Admin.create(options.createAdminProperties("test")).close(Duration.ZERO);
    }
  }

  @Test
  void ignoresOverridesThatLoseChanges() throws IOException {
    KafkaOptions options =
        createOptions(9092, "acks=1\nenable.auto.commit=true\nauto.offset.reset=latest\n");

    assertThat(options.createProducerProperties("test")).containsEntry("acks", "all");
    assertThat(options.createConsumerProperties("test"))
        .containsEntry("enable.auto.commit", "false")
        .containsEntry("auto.offset.reset", "earliest");
  }

  private KafkaOptions createOptions(int port, String content) throws IOException {
    return KafkaOptions.of(
        "127.0.0.1:" + port, Files.writeString(directory.resolve("kafka.properties"), content));
  }
}
