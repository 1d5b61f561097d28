package io.sablewire.api.zonefile;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.util.concurrent.AtomicLongMap;
import io.sablewire.api.http.ApiException;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.InvalidInputException;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.ZoneSettings;
import io.sablewire.core.rdata.AnswerReader;
import io.sablewire.core.rdata.RdataCodec;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.xbill.DNS.Type;

/**
 * Imports a complete AXFR response like a zone file, in which each record is a line. Thread-safe.
 */
public final class TransferImporter {
  /** A slot's own timeout is 20 s. Giving up discards the download. */
  private static final int MAX_SLOT_ATTEMPT_COUNT = 30;

  private final ZoneImporter importer;
  private final SpillSpace space;
  private final TransferSlots slots;
  private final int threadCount;
  private final long maxAccountBytes;
  private final ExecutorService decoders;
  private final AtomicLongMap<String> spooledBytesByAccount = AtomicLongMap.create();

  TransferImporter(
      ZoneImporter importer, SpillSpace space, TransferSlots slots, ImportOptions options) {
    this.importer = importer;
    this.space = space;
    this.slots = slots;
    threadCount = options.threadCount;
    maxAccountBytes = ((long) options.spillSpaceMib << 20) / 4;
    decoders =
        Executors.newFixedThreadPool(threadCount, BulkThreads.createFactory("axfr-decoder-"));
  }

  /** Returns the settings that hold an apex SOA or NS RRset. */
  public static ObjectNode convertApexRRset(RRset rrset) {
    List<String> texts =
        rrset.rdata().stream().map(rdata -> RdataCodec.format(rrset.type(), rdata)).toList();
    return ZoneSettings.validatePatch(
        rrset.type() == Type.SOA
            ? ImportReport.convertSoa(rrset.ttl(), texts.getFirst())
            : ImportReport.convertNs(rrset.ttl(), texts));
  }

  /** The spools of one account may take a quarter of the spill space. */
  public TransferSpool createSpool(String account) {
    return new TransferSpool(
        space,
        byteCount -> {
          long totalBytes = spooledBytesByAccount.addAndGet(account, byteCount);
          spooledBytesByAccount.removeIfZero(account);
          if (byteCount > 0 && totalBytes > maxAccountBytes) {
            throw new ApiException(
                413,
                "The account's transfers need more than %d bytes of disk"
                    .formatted(maxAccountBytes));
          }
        });
  }

  /**
   * Replaces the zone's records and apex, also applies {@code settings}, and waits for the commit.
   */
  public void importTransfer(
      ZoneTarget target, DnsName domain, TransferSpool spool, ObjectNode settings)
      throws IOException, SQLException, InterruptedException {
    try (TransferSlots.Slot slot = slots.createSlot(target.account())) {
      acquireSlot(slot, target);
      importer.importZoneFile(
          new ZoneImporter.Request(
              target,
              domain,
              InputStream.nullInputStream(),
              new ZoneImporter.Mode(
                  /* importsApex= */ true,
                  /* isDryRun= */ false,
                  /* allowsMassDeletion= */ true,
                  /* allowsLossy= */ false),
              /* isAsync= */ false,
              slot,
              (report, spillFile) -> {
                report.addSettings(settings);
                report.markTransfer();
                sortRecords(target, domain, spool, spillFile);
                spool.close();
              }));
    } catch (ZoneFileException e) {
      throw new InvalidInputException(
          String.valueOf(e.getMessage()).replaceFirst("^Zone file line", "Record"), e);
    }
  }

  private static void acquireSlot(TransferSlots.Slot slot, ZoneTarget target)
      throws InterruptedException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        slot.acquire();
        return;
      } catch (ApiException e) {
        if (attemptCount == MAX_SLOT_ATTEMPT_COUNT || target.isAbandoned().getAsBoolean()) {
          throw e;
        }
      }
    }
  }

  private void sortRecords(
      ZoneTarget target, DnsName domain, TransferSpool spool, SpillFile spillFile)
      throws IOException, InterruptedException {
    AtomicBoolean hasApexNs = new AtomicBoolean();
    Consumer<TransferSpool.Chunk> sortChunk =
        chunk -> {
          if (target.isAbandoned().getAsBoolean()) {
            throw new ApiException(409, "The refresh was cancelled");
          }
          RunBuffer run = new RunBuffer(64 << 10, spillFile::addRun);
          if (decodeChunk(domain, chunk, run)) {
            hasApexNs.set(true);
          }
          spillFile.addRun(run);
        };
    if (spool.getChunks().size() <= 2) {
      spool.getChunks().forEach(sortChunk);
    } else {
      var _ =
          BulkThreads.callSupervisor(
              IOException.class, () -> runInParallel(spool.getChunks(), sortChunk));
    }
    if (!hasApexNs.get()) {
      throw new InvalidInputException("The zone has no NS record at its apex");
    }
  }

  /** Queues few chunks at a time, so that concurrent transfers share the threads. */
  private boolean runInParallel(
      List<TransferSpool.Chunk> chunks, Consumer<TransferSpool.Chunk> action) {
    Deque<CompletableFuture<?>> pending = new ArrayDeque<>();
    try {
      for (TransferSpool.Chunk chunk : chunks) {
        if (pending.size() == 2 * threadCount) {
          pending.remove().join();
        }
        pending.add(CompletableFuture.runAsync(() -> action.accept(chunk), decoders));
      }
      pending.forEach(CompletableFuture::join);
      return true;
    } finally {
      // No task may use the files after they are closed.
      pending.forEach(task -> task.handle((_, _) -> true).join());
    }
  }

  /** Returns whether the chunk has an NS record of the apex. Ignores records outside the zone. */
  private static boolean decodeChunk(DnsName domain, TransferSpool.Chunk chunk, RunBuffer run) {
    long recordNumber = chunk.precedingRecordCount();
    boolean hasApexNs = false;
    for (byte[] message : chunk.messages()) {
      for (AnswerReader record = new AnswerReader(message); record.readRecord(); ) {
        recordNumber++;
        DnsName owner = record.readOwner();
        int type = record.getType();
        if (!owner.isWithin(domain) || (type == Type.SOA && recordNumber > 1)) {
          continue;
        }
        NameKey name = domain.relativize(owner);
        Bytes rdata = record.readRdata();
        hasApexNs |= type == Type.NS && name.isApex();
        run.addRecord(
            ByteBuffer.wrap(name.bytes().array()),
            type,
            recordNumber,
            record.getTtl(),
            ByteBuffer.wrap(rdata.array()));
      }
    }
    return hasApexNs;
  }
}
