package io.sablewire.checker.faults;

import static io.sablewire.checker.client.DatabaseClient.PARTITION_COUNT;

import io.sablewire.checker.client.Clients;
import io.sablewire.checker.client.Retries;
import io.sablewire.checker.history.Event.Count;
import io.sablewire.checker.history.History;
import io.sablewire.checker.history.Promise;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.lang.ProcessBuilder.Redirect;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** Moves partitions with {@code sablewire shards}, which needs no access to the nodes' hosts. */
public record PartitionMoves(
    LocalNodes nodes, Clients clients, RandomGenerator random, PrintWriter output) {
  private static final int RANGE_SIZE = PARTITION_COUNT / 2;
  private static final Duration INTERVAL = Duration.ofSeconds(3);
  private static final int MAX_KILL_DELAY_MILLIS = 5000;

  /** Runs one move after another. No move is unfinished on return, unless it is a violation. */
  public void repeatMoves(BooleanSupplier isStopping) throws InterruptedException {
    try {
      while (!isStopping.getAsBoolean()) {
        moveRandomRange();
        Thread.sleep(INTERVAL);
      }
    } catch (IOException e) {
      clients.history().appendViolation(Promise.RECOVERY, "partition move: " + e);
    }
  }

  /** Kills one command in three, and then resumes or aborts its move. */
  void moveRandomRange() throws IOException, InterruptedException {
    int firstPartition = random.nextInt(PARTITION_COUNT - RANGE_SIZE + 1);
    String range = firstPartition + "-" + (firstPartition + RANGE_SIZE - 1);
    int shardCount = clients.database().urls().size();
    int targetShard = (findShard(firstPartition) + random.nextInt(1, shardCount)) % shardCount;
    boolean isKilled = random.nextInt(3) == 0;
    Duration timeout =
        isKilled
            ? Duration.ofMillis(random.nextInt(MAX_KILL_DELAY_MILLIS))
            : Retries.RECOVERY_TIMEOUT;
    String recoveryCommand = random.nextBoolean() ? "resume" : "abort";
    long start = History.readClock();

    String outcome = runMove(range, targetShard, timeout);
    if (!outcome.equals("completed")) {
      Retries.callUntilSuccess(
          () ->
              LocalNodes.runProgram(
                  nodes.createCommand(LocalNodes.NEW_SESSION, "shards", recoveryCommand)));
    }
    if (outcome.equals("killed") && !isKilled) {
      clients
          .history()
          .appendViolation(
              Promise.RECOVERY,
              "the move of range=%s exceeded timeout=%s".formatted(range, timeout));
    }
    boolean isMoved = findShard(firstPartition) == targetShard;
    if (outcome.equals("completed") && !isMoved) {
      clients
          .history()
          .appendViolation(
              Promise.DURABLE,
              "range=%s is not on targetShard=%d after its move".formatted(range, targetShard));
    }
    clients.history().appendEvent(new Count("move_commands_" + outcome, 1));
    clients.history().appendEvent(new Count("moves_switched", isMoved ? 1 : 0));
    output.printf(
        "%s move of %s to shard %d: %s after %d ms, moved=%b%n",
        Instant.now(), range, targetShard, outcome, (History.readClock() - start) / 1000, isMoved);
  }

  /** Returns "completed", "failed", or "killed" if the move ran for {@code timeout}. */
  private String runMove(String range, int targetShard, Duration timeout)
      throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                nodes.createCommand(
                    LocalNodes.NEW_SESSION, "shards", "move", range, "--to=" + targetShard))
            .redirectError(Redirect.INHERIT)
            .start();
    try {
      // The first line reports that the move is registered. The rest must not fill the pipe.
      process.inputReader().readLine();
      Thread.startVirtualThread(
          new FutureTask<>(() -> process.inputReader().transferTo(Writer.nullWriter())));
      if (!process.waitFor(timeout)) {
        return "killed";
      }
      return process.exitValue() == 0 ? "completed" : "failed";
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  private int findShard(int partition) throws IOException, InterruptedException {
    return Retries.callUntilSuccess(() -> clients.database().findShard(partition));
  }
}
