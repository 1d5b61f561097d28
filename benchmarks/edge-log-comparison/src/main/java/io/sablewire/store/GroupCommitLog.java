package io.sablewire.store;

import com.google.common.net.HostAndPort;
import io.sablewire.edge.AppendServer;
import io.sablewire.runtime.TlsFiles;
import io.sablewire.runtime.Token;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.Producer;

/** The product's design: builders stream to a root, which appends to Kafka for all of them. */
final class GroupCommitLog {
  private GroupCommitLog() {}

  private static StoreTransport createTransport(RootSettings settings) {
    return new StoreTransport(
        new Token("comparison-comparison-comparison"), settings.nodeDirectory().resolve("ca.pem"));
  }

  static EdgeLogWriter openWriter(RootSettings settings) {
    List<HostAndPort> addresses =
        IntStream.range(0, ArrivalTimes.ROOT_COUNT)
            .mapToObj(index -> HostAndPort.fromString(settings.formatAddress(index)))
            .toList();
    return new StoreClient(addresses, createTransport(settings)).openLogWriter(Token.generate());
  }

  /** Runs a root. */
  public static void main(String[] arguments) throws Exception {
    RootSettings settings = RootSettings.parseArguments(arguments);
    Path identity = settings.nodeDirectory().resolve("identity.pem");
    List<Producer<byte[], byte[]>> producers =
        Stream.<Producer<byte[], byte[]>>generate(
                () -> new PipelinedProducer(new KafkaLog(settings, 0, 1, "all", 1), 1))
            .limit(Integer.getInteger("depth"))
            .toList();
    AppendServer.startServer(
        createTransport(settings),
        HostAndPort.fromString(settings.formatAddress(settings.index())),
        new TlsFiles(identity, identity, settings.nodeDirectory().resolve("ca.pem")),
        new KafkaLogWriter(producers, Duration.ofMillis(Integer.getInteger("variant"))));
    KafkaLog.main(arguments);
  }
}
