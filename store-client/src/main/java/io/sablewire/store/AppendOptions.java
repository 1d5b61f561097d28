package io.sablewire.store;

import io.sablewire.runtime.KafkaOptions;
import io.sablewire.runtime.Token;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How builders reach the edge log. */
public final class AppendOptions {
  // Generated clusters set it. It has no default because it is a secret, and not the cluster token
  // because relays hold that. With it, the log's latency does not grow with the number of builders;
  // without it, one or two builders save a hop of about 1 ms (journal/edge-log-designs.md).
  @Option(
      names = "--append-token-file",
      paramLabel = "FILE",
      description =
          "A secret of builders and roots. With it, builders append to the edge log through a root,"
              + " in shared requests. Without it, each builder appends to Kafka itself.")
  @Nullable Path tokenFile;

  public @Nullable Token readToken() {
    return tokenFile == null ? null : Token.read("--append-token-file", tokenFile);
  }

  /** Returns a builder's writer, which must be closed before {@code store}. */
  public EdgeLogWriter openWriter(StoreClient store, KafkaOptions kafka, String clientId) {
    Token token = readToken();
    return token == null
        ? new KafkaLogWriter(kafka, clientId, 1, Duration.ZERO)
        : store.openLogWriter(token);
  }

  /** Returns a builder's uploader, which is usable until {@code store} is closed. */
  public ImageUploader createUploader(StoreClient store) {
    return store.createUploader(readToken());
  }
}
