package io.sablewire.cli.commands;

import com.google.common.net.InetAddresses;
import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.ClientOptions;
import io.sablewire.launcher.local.ClusterFile;
import io.sablewire.launcher.local.DirectoryOption;
import io.sablewire.runtime.Token;
import io.sablewire.runtime.UsageException;
import java.io.Console;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options of every client command: where the API is, the token and the output format. */
final class SessionOptions {
  private static final String TOKEN_VARIABLE = "SABLEWIRE_TOKEN";
  private static final int EXIT_FAILURE = 1;

  interface Action {
    void runAction(Session session) throws IOException;
  }

  @Spec(Spec.Target.MIXEE)
  private CommandSpec spec;

  @Option(
      names = "--url",
      split = ",",
      paramLabel = "URL",
      defaultValue = "${env:SABLEWIRE_URL}",
      description = "API nodes. Default: SABLEWIRE_URL, or those of the local cluster.")
  private @Nullable List<String> urls;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description =
          "Default: the token in " + TOKEN_VARIABLE + ", or the local cluster's operator token.")
  private @Nullable Path tokenFile;

  @Option(
      names = "--tls-ca",
      paramLabel = "FILE",
      description = "PEM certificates to trust for --url.")
  private @Nullable Path caFile;

  @Option(
      names = "--allow-insecure",
      description = "Sends the token over http to a host other than loopback.")
  private boolean allowsInsecure;

  @Mixin private DirectoryOption directory;

  @Option(names = "--json", description = "Prints the API's JSON; one object per line for a list.")
  private boolean printsJson;

  @Option(
      names = "--progress",
      negatable = true,
      description = "Draws progress bars on standard error. Default: on a terminal.")
  private @Nullable Boolean showsProgress;

  /** Runs {@code action} and returns the exit code. A refusal or I/O error becomes one line. */
  int runSession(Action action) {
    PrintWriter errors = spec.commandLine().getErr();
    boolean isTerminal =
        Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent();
    ProgressBar progressBar =
        new ProgressBar(errors, Objects.requireNonNullElse(showsProgress, isTerminal));
    try (ApiClient client = createClient();
        progressBar) {
      action.runAction(
          new Session(
              client, new Printer(spec.commandLine().getOut(), printsJson), progressBar, errors));
      if (spec.commandLine().getOut().checkError()) {
        throw new IOException("The request succeeded, but standard output cannot be written");
      }
      return 0;
    } catch (UsageException e) {
      throw e;
    } catch (Exception e) { // Vert.x throws checked exceptions that its methods do not declare.
      Throwable cause = e instanceof CompletionException && e.getCause() != null ? e.getCause() : e;
      boolean hasFullMessage =
          cause.getMessage() != null && !(cause instanceof FileSystemException);
      errors.println("error: " + (hasFullMessage ? cause.getMessage() : cause));
      return EXIT_FAILURE;
    }
  }

  private ApiClient createClient() {
    ClientOptions options =
        ClientOptions.DEFAULT
            .withTimeouts(Duration.ofSeconds(60), Duration.ofSeconds(5))
            .withoutBalancing();
    String token = tokenFile != null ? readToken(tokenFile) : System.getenv(TOKEN_VARIABLE);
    if (urls == null) {
      ClusterFile cluster = ClusterFile.read(directory.getDirectory());
      Path clusterCaFile = cluster.tlsCa() == null ? null : Path.of(cluster.tlsCa());
      return new ApiClient(
          cluster.apiUrls(),
          token != null ? token.strip() : cluster.operatorToken(),
          options.withCaFile(clusterCaFile));
    }
    // The local operator token is never sent to a URL that the user typed.
    if (token == null) {
      throw new UsageException("--url needs --token-file or %s", TOKEN_VARIABLE);
    }
    for (String url : urls) {
      if (!url.matches("https?://[^/]+/?")) {
        throw new UsageException(
            "--url %s must have the form https://HOST:PORT or http://HOST:PORT", url);
      }
      URI uri = URI.create(url);
      if ("http".equals(uri.getScheme())
          && uri.getHost() != null
          && !isLoopback(uri.getHost())
          && !allowsInsecure) {
        throw new UsageException(
            "--url %s would send the token unencrypted: use https or --allow-insecure", url);
      }
    }
    return new ApiClient(urls, token.strip(), options.withCaFile(caFile));
  }

  private static String readToken(Path file) {
    return Token.read("--token-file", file).value();
  }

  private static boolean isLoopback(String host) {
    return host.equals("localhost")
        || (InetAddresses.isUriInetAddress(host)
            && InetAddresses.forUriString(host).isLoopbackAddress());
  }
}
