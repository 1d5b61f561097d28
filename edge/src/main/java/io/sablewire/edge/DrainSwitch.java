package io.sablewire.edge;

import com.google.common.net.HostAndPort;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.sablewire.edge.rpc.Calls;
import io.sablewire.runtime.Token;
import io.sablewire.store.DrainProof;
import io.sablewire.store.proto.DrainGrpc;
import io.sablewire.store.proto.StoreRpc.DrainReply;
import io.sablewire.store.proto.StoreRpc.DrainRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether an operator has drained this node. The only state is a file in the data directory, so it
 * survives a restart, and can be set on the host without the API. Thread-safe.
 */
final class DrainSwitch extends DrainGrpc.DrainImplBase {
  private static final Logger LOG = LoggerFactory.getLogger(DrainSwitch.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  private final String nodeName;
  private final HostAndPort address;
  private final @Nullable Token token;
  private final Path directory;
  private final Path file;
  private volatile boolean isDrained;

  /** Without {@code token}, the node refuses every request. */
  DrainSwitch(String nodeName, HostAndPort address, @Nullable Token token, Path dataDirectory) {
    this.address = address;
    this.token = token;
    this.nodeName = nodeName;
    directory = dataDirectory;
    file = dataDirectory.resolve("drained");
    readFile();
  }

  boolean isDrained() {
    return isDrained;
  }

  /** Follows the file until the thread is interrupted. */
  void runPolls() throws InterruptedException {
    while (true) {
      Thread.sleep(POLL_INTERVAL);
      readFile();
    }
  }

  @Override
  public void setDrained(DrainRequest request, StreamObserver<DrainReply> responses) {
    Calls.sendReply(
        responses,
        () -> CompletableFuture.supplyAsync(() -> writeFile(request), Thread::startVirtualThread));
  }

  private synchronized DrainReply writeFile(DrainRequest request) {
    if (!request.getName().equals(nodeName)) {
      throw Status.FAILED_PRECONDITION
          .withDescription("The node at this address has name=" + nodeName)
          .asRuntimeException();
    }
    if (token == null
        || request.getProofsList().stream()
            .noneMatch(DrainProof.computeProof(token, address, request.getIsDrained())::matches)) {
      throw Status.PERMISSION_DENIED
          .withDescription(
              token == null
                  ? "The node has no --drain-token-file"
                  : "The request is not signed with the node's --drain-token-file for address="
                      + address)
          .asRuntimeException();
    }
    try (FileChannel directoryChannel = FileChannel.open(directory)) {
      if (!request.getIsDrained()) {
        Files.deleteIfExists(file);
      } else if (!Files.exists(file)) {
        Files.createFile(file);
      }
      directoryChannel.force(true);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    readFile();
    return DrainReply.getDefaultInstance();
  }

  private synchronized void readFile() {
    if (Files.exists(file) != isDrained) {
      isDrained = !isDrained;
      LOG.info("The node has drained={}, by path={}", isDrained, file);
    }
  }
}
