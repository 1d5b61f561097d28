package io.sablewire.edge.log;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.protobuf.UnsafeByteOperations;
import io.sablewire.store.GroupingLogWriter;
import io.sablewire.store.proto.RootLogRpc.TermEntry;
import io.sablewire.store.proto.StoreRpc.LogEntry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Turns a root's appends into proposals, and completes each when its entry is committed. After a
 * change of the leader it proposes the open ones again, in their order; the guard rejects a second
 * copy. Only the member's thread calls the methods of this class.
 */
final class RootLogWriter extends GroupingLogWriter {
  /** Each frame wakes every edge node. */
  private static final Duration MEAN_INTERVAL = Duration.ofMillis(1);

  private static final Duration APPEND_TIMEOUT = Duration.ofSeconds(15);
  private static final int MAX_OPEN_BYTES = 4 << 20;

  private record OpenProposal(TermEntry entry, PendingFrame frame, long startNanos) {}

  private final Runnable wakeMember;
  private final SequencedMap<Long, OpenProposal> proposals = new LinkedHashMap<>();
  private long openBytes;
  private long lastProposalId = ThreadLocalRandom.current().nextLong(1L << 62);
  private long checkedPosition;

  RootLogWriter(Runnable wakeMember) {
    super(MEAN_INTERVAL);
    this.wakeMember = wakeMember;
  }

  @Override
  public CompletableFuture<Long> appendEntries(List<LogEntry> entries) {
    CompletableFuture<Long> position = super.appendEntries(entries);
    wakeMember.run();
    return position.orTimeout(APPEND_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Returns the time until {@link #createProposals} has entries, unless further ones arrive. */
  long computeWaitNanos() {
    return hasQueuedEntries() && openBytes < MAX_OPEN_BYTES ? computeDelayNanos() : Long.MAX_VALUE;
  }

  List<TermEntry> createProposals() {
    List<TermEntry> entries = new ArrayList<>();
    if (computeWaitNanos() <= 0) {
      for (PendingFrame frame : composeFrames(_ -> false)) {
        TermEntry entry =
            TermEntry.newBuilder()
                .setProposalId(++lastProposalId)
                .setFrame(UnsafeByteOperations.unsafeWrap(frame.encodeFrame()))
                .build();
        proposals.put(lastProposalId, new OpenProposal(entry, frame, System.nanoTime()));
        openBytes += entry.getSerializedSize();
        entries.add(entry);
      }
    }
    return entries;
  }

  List<TermEntry> listOpenProposals() {
    return Lists.transform(List.copyOf(proposals.values()), OpenProposal::entry);
  }

  /** Completes the proposals up to {@code commitPosition}, and drops those that have timed out. */
  void resolveProposals(LogStorage storage, long commitPosition) {
    while (checkedPosition < commitPosition && !proposals.isEmpty()) {
      TermEntry entry = storage.findEntry(++checkedPosition);
      if (entry == null) {
        checkedPosition = Math.max(checkedPosition, storage.findStart().getPosition());
      } else if (proposals.containsKey(entry.getProposalId())) {
        removeProposal(entry.getProposalId()).acknowledge(checkedPosition);
      }
    }
    checkedPosition = commitPosition;
    while (!proposals.isEmpty()
        && System.nanoTime() - proposals.firstEntry().getValue().startNanos()
            > APPEND_TIMEOUT.toNanos()) {
      var _ = removeProposal(proposals.firstEntry().getKey());
    }
  }

  private PendingFrame removeProposal(long proposalId) {
    OpenProposal proposal = requireNonNull(proposals.remove(proposalId));
    openBytes -= proposal.entry().getSerializedSize();
    return proposal.frame();
  }
}
