package io.sablewire.store;

import io.sablewire.runtime.Token;
import io.sablewire.runtime.UsageException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How builders reach the edge log. */
public final class AppendOptions {
  // It is not the cluster token, because relays hold that.
  @Option(
      names = "--append-token-file",
      paramLabel = "FILE",
      description = "A secret of builders and roots, for appends to the edge log and uploads.")
  @Nullable Path tokenFile;

  public @Nullable Token readToken() {
    return tokenFile == null ? null : Token.read("--append-token-file", tokenFile);
  }

  /** Returns a builder's writer, which must be closed before {@code store}. */
  public RemoteLogWriter openWriter(StoreClient store) {
    return store.openLogWriter(requireToken());
  }

  /** Throws a {@link UsageException} if the flag is not set. */
  public Token requireToken() {
    Token token = readToken();
    if (token == null) {
      throw new UsageException("Set --append-token-file to the same secret on builders and roots");
    }
    return token;
  }

  /** Returns a builder's uploader, which is usable until {@code store} is closed. */
  public ImageUploader createUploader(StoreClient store) {
    return store.createUploader(readToken());
  }
}
