package io.sablewire.store;

import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.ImageFile;
import io.sablewire.core.keys.ImagePointer;
import io.sablewire.core.keys.KeyValue;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.plan.ScopeKind;
import io.sablewire.core.store.BuildRecord;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.core.store.Failure;
import io.sablewire.core.store.LiveImage;
import io.sablewire.core.store.Mutation;
import io.sablewire.core.store.PendingActivation;
import io.sablewire.core.store.StagedImage;
import io.sablewire.core.store.ZoneState;
import io.sablewire.core.store.ZoneSync;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** Synthetic batches. The batch with id N has version and sequence N, and the parent N - 1. */
public final class TestBatches {
  private TestBatches() {}

  public static EdgeBatch createBatch(String domain, long batchId, List<Mutation> mutations) {
    return new EdgeBatch(batchId - 1, createState(domain, batchId, null), mutations, List.of());
  }

  public static DomainState createState(String domain, long batchId, @Nullable Failure failure) {
    return new DomainState(
        DnsName.parse(domain),
        new DomainVersion(batchId, batchId),
        batchId,
        batchId,
        EdgeKeys.FORMAT_VERSION,
        List.of(),
        List.of(),
        null,
        failure,
        batchId);
  }

  /** Returns a batch in which every field has a value of its own. */
  public static EdgeBatch createBatchWithAllFields() {
    BuildRecord build = new BuildRecord(1, 2, ScopeKind.FULL, "import", 3, 4, 5, 6, 7);
    ZoneState held =
        new ZoneState(
            8,
            new ZoneSync.Held(9, build, true),
            new LiveImage(10, new ImageFile(Bytes.parseHex("0a".repeat(32)), 11), 12, 13),
            new StagedImage(
                22, new ImageFile(Bytes.parseHex("0b".repeat(32)), 23), 24, -28, 29, 30));
    ZoneState unverified = ZoneState.createDefault(31).withSync(new ZoneSync.Unverified(32, build));
    DomainState state =
        new DomainState(
            DnsName.parse("all-fields.test"),
            new DomainVersion(14, -15),
            -16,
            17,
            18,
            List.of(19L, 20L),
            List.of(held, unverified),
            new PendingActivation(21, 25, 26, 27, true),
            new Failure("fork", true),
            4_000_000_000L);
    return new EdgeBatch(
        0,
        state,
        List.of(
            new Mutation.Put(createKey(1, 1), Bytes.parseHex("ab".repeat(600))),
            new Mutation.Put(createKey(1, 2), Bytes.EMPTY),
            new Mutation.Delete(createKey(1, 3)),
            new Mutation.DeleteRange(EdgeKeys.getZoneRange(2))),
        List.of(build));
  }

  /** Returns a pointer of zone 1 to a file that does not exist. */
  public static ImagePointer createImagePointer(String domain, long imageId, boolean isLive) {
    ImageFile file = new ImageFile(Bytes.wrap(new byte[ImageFile.HASH_BYTES]), 1000);
    return new ImagePointer(DnsName.parse(domain), 1, imageId, file, isLive);
  }

  public static Mutation createPointerPut(String domain) {
    KeyValue entry = createImagePointer(domain, 1, true).encode();
    return new Mutation.Put(entry.key(), entry.value());
  }

  /** Returns a name key; they ascend with {@code index}. */
  public static Bytes createKey(long zoneId, int index) {
    return EdgeKeys.getNameKey(zoneId, DnsName.parse("n%09d".formatted(index)).key());
  }

  /** Returns puts of the first {@code count} keys of a zone, with incompressible values. */
  public static List<Mutation> createPuts(long zoneId, int count, int valueBytes) {
    Random random = new Random(zoneId);
    List<Mutation> puts = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      byte[] value = new byte[valueBytes];
      random.nextBytes(value);
      puts.add(new Mutation.Put(createKey(zoneId, index), Bytes.wrap(value)));
    }
    return puts;
  }
}
