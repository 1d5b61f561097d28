package io.sablewire.cli.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import io.sablewire.cli.DatabaseSelection;
import io.sablewire.cli.verify.Verifier;
import io.sablewire.launcher.local.ClusterFile;
import io.sablewire.launcher.node.Installation;
import io.sablewire.runtime.AddressConverter;
import io.sablewire.runtime.KafkaOptions;
import io.sablewire.runtime.KafkaTopics;
import io.sablewire.runtime.Token;
import io.sablewire.runtime.UsageException;
import io.sablewire.store.StoreClient;
import io.sablewire.store.StoreTransport;
import io.sablewire.store.StoreUnavailableException;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.backup.DumpTools;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * The flags that select a deployment: its {@code cluster.json}, or the addresses of its servers.
 */
final class DeploymentOptions {
  @Mixin DatabaseSelection selection;

  @ArgGroup(exclusive = false, heading = "With --database-url, the other flags of an API node:%n")
  @Nullable Servers servers;

  static final class Servers {
    @Option(names = "--kafka-bootstrap", required = true, paramLabel = "HOST:PORT,...")
    String kafkaBootstrap;

    @Option(names = "--kafka-config", paramLabel = "FILE")
    @Nullable Path kafkaConfig;

    @Option(
        names = "--store-addresses",
        split = ",",
        paramLabel = "HOST:PORT",
        converter = AddressConverter.class,
        description = "Required to restore.")
    List<HostAndPort> storeAddresses = List.of();

    @Option(
        names = "--cluster-token-file",
        paramLabel = "FILE",
        description = "Required to restore.")
    @Nullable Path clusterTokenFile;

    @Option(
        names = "--tls-ca",
        paramLabel = "FILE",
        description = "The authority of the edge nodes.")
    @Nullable Path tlsCa;
  }

  interface DatabaseAction {
    int run(ZoneDatabase database)
        throws SQLException, IOException, ExecutionException, InterruptedException;
  }

  /** Runs {@code action} once every shard has a primary, and turns its failures into messages. */
  int runOnDatabase(String failureHint, DatabaseAction action) throws InterruptedException {
    checkServerFlags();
    try (ZoneDatabase database = selection.openDatabase()) {
      database.awaitPrimaries();
      return action.run(database);
    } catch (ExecutionException e) {
      throw describeFailure(requireNonNull(e.getCause()), failureHint);
    } catch (SQLException
        | IOException
        | KafkaException
        | StoreUnavailableException
        | IllegalArgumentException
        | IllegalStateException e) {
      throw describeFailure(e, failureHint);
    }
  }

  private void checkServerFlags() {
    if (selection.hasUrls() != (servers != null)) {
      throw new UsageException("--database-url and --kafka-bootstrap must be given together");
    }
  }

  private static UsageException describeFailure(Throwable failure, String hint) {
    return switch (failure) {
      case UsageException usage -> usage;
      case KafkaException _ ->
          new UsageException(
              "Cannot use the Kafka topic %s: %s%n%s",
              KafkaTopics.REVOCATIONS,
              String.valueOf(Throwables.getRootCause(failure).getMessage()),
              hint);
      // Its message is only the path.
      case FileSystemException _ -> new UsageException("%s%n%s", failure, hint);
      default -> new UsageException("%s%n%s", String.valueOf(failure.getMessage()), hint);
    };
  }

  KafkaOptions createKafkaOptions() {
    return servers == null
        ? selection.readCluster().createKafkaOptions()
        : KafkaOptions.of(servers.kafkaBootstrap, servers.kafkaConfig);
  }

  StoreClient createStoreClient() {
    checkServerFlags();
    if (servers == null) {
      ClusterFile cluster = selection.readCluster();
      return new StoreClient(
          Lists.transform(cluster.storeAddresses(), HostAndPort::fromString),
          Verifier.createTransport(cluster));
    }
    if (servers.storeAddresses.isEmpty()) {
      throw new UsageException("--store-addresses is required with --database-url");
    }
    return new StoreClient(
        servers.storeAddresses,
        new StoreTransport(
            Token.read("--cluster-token-file", servers.clusterTokenFile), servers.tlsCa));
  }

  /** Prefers POSTGRES_BIN and the PATH, because this host may have only the client programs. */
  static DumpTools locateTools() {
    String searchPath =
        Joiner.on(':').skipNulls().join(System.getenv("POSTGRES_BIN"), System.getenv("PATH"));
    return new DumpTools(
        name ->
            Splitter.on(':')
                .omitEmptyStrings()
                .splitToStream(searchPath)
                .map(entry -> Path.of(entry, name))
                .filter(Files::isExecutable)
                .map(Path::toString)
                .findFirst()
                .orElseGet(() -> Installation.findPostgresProgram(name)));
  }
}
