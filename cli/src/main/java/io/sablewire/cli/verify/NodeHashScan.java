package io.sablewire.cli.verify;

import com.google.common.net.HostAndPort;
import io.grpc.ManagedChannel;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import io.sablewire.core.audit.PartitionHashes;
import io.sablewire.store.StoreTransport;
import io.sablewire.store.StoreUnavailableException;
import io.sablewire.store.proto.StoreGrpc;
import io.sablewire.store.proto.StoreRpc.HashReply;
import io.sablewire.store.proto.StoreRpc.HashRequest;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Makes one edge node hash its replica, and sums its replies in the background. */
final class NodeHashScan implements AutoCloseable {
  private static final Duration REPLY_TIMEOUT = Duration.ofMinutes(1);

  private final ManagedChannel channel;
  private final FutureTask<PartitionHashes> task = new FutureTask<>(this::readReplies);
  private volatile int donePercent;

  NodeHashScan(HostAndPort address, StoreTransport transport) {
    channel = transport.openBulkChannel(address);
    Thread.ofPlatform().name("verify-hashes").daemon().start(task);
  }

  private PartitionHashes readReplies()
      throws InterruptedException, StatusException, TimeoutException {
    BlockingClientCall<?, HashReply> call =
        StoreGrpc.newBlockingV2Stub(channel)
            .withWaitForReady()
            .hashReplica(HashRequest.getDefaultInstance());
    PartitionHashes hashes = new PartitionHashes();
    HashReply reply;
    while ((reply = call.read(REPLY_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)) != null) {
      hashes.addSums(reply.getSumsList());
      donePercent = reply.getDonePercent();
    }
    return hashes;
  }

  int getDonePercent() {
    return task.isDone() ? 100 : donePercent;
  }

  /** Throws {@link StoreUnavailableException} if the scan has failed. */
  PartitionHashes awaitHashes() throws InterruptedException {
    try {
      return task.get();
    } catch (ExecutionException e) {
      throw new StoreUnavailableException("Its hash scan failed: " + e.getCause(), e);
    }
  }

  @Override
  public void close() {
    channel.shutdownNow();
  }
}
