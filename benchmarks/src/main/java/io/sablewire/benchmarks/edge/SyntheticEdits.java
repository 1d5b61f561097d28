package io.sablewire.benchmarks.edge;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.sablewire.benchmarks.data.Dataset;
import io.sablewire.benchmarks.data.Randomness;
import io.sablewire.benchmarks.data.SeededZone;
import io.sablewire.core.keys.DomainValue;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.ZoneMetadata;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.ZoneTraits;
import io.sablewire.core.plan.ScopeKind;
import io.sablewire.core.store.BuildRecord;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.core.store.Mutation;
import io.sablewire.edge.replica.EdgeStore;
import io.sablewire.store.format.Frames;
import io.sablewire.store.format.StoreCodec;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.xbill.DNS.Type;

/** Creates the batches that builders would append for a {@link Dataset}. Not thread-safe. */
final class SyntheticEdits {
  private static final int SEED_FRAME_ZONES = 500;
  private static final int MAX_SEEDED_NAMES = 64;

  /** The SOA has the root as both names, and 0 in all fields. */
  private static final Bytes METADATA =
      new ZoneMetadata(
              ZoneTraits.NONE,
              false,
              false,
              false,
              0,
              SeededZone.TTL_SECONDS,
              0,
              Bytes.wrap(new byte[22]))
          .encode();

  /** A batch, and the first name that it creates. */
  record Edit(EdgeBatch batch, SeededZone zone, long nameIndex) {}

  private final Dataset dataset;
  private final RandomGenerator random = new SplittableRandom(1);
  private final int[] editCounts;

  SyntheticEdits(Dataset dataset) {
    this.dataset = dataset;
    editCounts = new int[dataset.zoneCount()];
  }

  /** Applies the first batch of every zone to the empty {@code store}. */
  void seedStore(EdgeStore store) {
    Iterators.partition(dataset.streamZones().iterator(), SEED_FRAME_ZONES)
        .forEachRemaining(
            zones ->
                store.applyFrames(
                    List.of(encodeFrame(Lists.transform(zones, SyntheticEdits::createFirstBatch))),
                    _ -> {}));
  }

  /** Creates one name in a Zipf-distributed zone. */
  Edit createEdit() {
    SeededZone zone = dataset.sampleZone(random);
    int editIndex = editCounts[zone.index()]++;
    long nameIndex = zone.recordCount() + editIndex;
    return new Edit(
        createBatch(zone, editIndex + 2L, List.of(createPut(zone, nameIndex))), zone, nameIndex);
  }

  /** Writes {@code nameCount} names of a zone that {@link #createEdit} rarely selects. */
  EdgeBatch createImport(int nameCount) {
    SeededZone zone = dataset.getZone(random.nextInt(dataset.zoneCount()));
    return createBatch(
        zone,
        editCounts[zone.index()]++ + 2L,
        LongStream.range(0, nameCount)
            .mapToObj(index -> createPut(zone, -1 - index))
            .sorted(Comparator.comparing(Mutation::key))
            .toList());
  }

  private static EdgeBatch createFirstBatch(SeededZone zone) {
    List<Mutation> puts = new ArrayList<>();
    puts.add(
        new Mutation.Put(
            EdgeKeys.getDomainKey(DnsName.parse(zone.name())),
            new DomainValue(getZoneId(zone), false).encode()));
    puts.add(new Mutation.Put(EdgeKeys.getMetadataKey(getZoneId(zone)), METADATA));
    for (int index = 0; index < Math.min(zone.recordCount(), MAX_SEEDED_NAMES); index++) {
      puts.add(createPut(zone, index));
    }
    return createBatch(zone, 1, puts);
  }

  private static Mutation createPut(SeededZone zone, long nameIndex) {
    NameKey name = new NameKey(Bytes.wrap((zone.getLabel(nameIndex) + "\0").getBytes(UTF_8)));
    // One A record; see docs/formats.md.
    ByteBuffer value = ByteBuffer.allocate(14).putShort((short) Type.A);
    value.putInt(SeededZone.TTL_SECONDS).putShort((short) 6).putShort((short) 4);
    value.putInt((int) zone.getAddress(nameIndex, 0));
    return new Mutation.Put(EdgeKeys.getNameKey(getZoneId(zone), name), Bytes.wrap(value.array()));
  }

  private static EdgeBatch createBatch(SeededZone zone, long version, List<Mutation> mutations) {
    long zoneId = getZoneId(zone);
    DomainState state =
        DomainState.create(
            DnsName.parse(zone.name()),
            new DomainVersion(version, Randomness.hash(zone.salt(), -version)),
            getBatchId(zone, version),
            version,
            List.of(zoneId));
    BuildRecord build =
        new BuildRecord(
            zoneId,
            version,
            ScopeKind.NAMES,
            Change.Kind.EDIT_RECORDS.toString(),
            version - 1,
            version,
            1,
            1,
            1);
    return new EdgeBatch(getBatchId(zone, version - 1), state, mutations, List.of(build));
  }

  private static long getBatchId(SeededZone zone, long version) {
    return version == 0 ? 0 : Randomness.hash(~zone.salt(), version) | 1;
  }

  /** Popular zones are spread over the key space. */
  private static long getZoneId(SeededZone zone) {
    return zone.salt() >>> 1;
  }

  static byte[] encodeFrame(List<EdgeBatch> batches) {
    ByteArrayOutputStream payload = new ByteArrayOutputStream();
    batches.forEach(batch -> payload.writeBytes(StoreCodec.encodeRecord(batch)));
    return Frames.encodeFrame(payload.toByteArray());
  }
}
