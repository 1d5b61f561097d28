package io.sablewire.api.zonefile;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import io.sablewire.api.zonefile.SpillSpace.BlockBuffer;
import io.sablewire.api.zonefile.SpillSpace.BlockFile;
import io.sablewire.api.zonefile.SpillSpace.BlockRange;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.bulk.Segment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/**
 * One version of a zone in the spill space: the scanned names, and patches that replace the names
 * which changed during the scan. Not thread-safe.
 */
public final class ZoneSpool implements AutoCloseable {
  /** A reader holds one block of each layer in memory. */
  private static final int BLOCK_BYTES = 8 << 10;

  private record LayerEntry(NameRecords records, int layerIndex) {}

  private static final Comparator<LayerEntry> NEWEST_FIRST =
      Comparator.comparing((LayerEntry entry) -> entry.records().name())
          .thenComparingInt(entry -> -entry.layerIndex());

  private final BlockFile file;

  /** The scan, then the patches from oldest to newest. Each is in key order. */
  private final List<List<BlockRange>> layers = new ArrayList<>();

  private Zone zone;
  private long version;

  ZoneSpool(SpillSpace space, Zone zone, long version) throws IOException {
    this.zone = zone;
    this.version = version;
    file = space.createFile();
    layers.add(new ArrayList<>());
  }

  public Zone getZone() {
    return zone;
  }

  public long getVersion() {
    return version;
  }

  void setVersion(Zone newZone, long newVersion) {
    zone = newZone;
    version = newVersion;
  }

  void appendToScan(List<NameRecords> names) throws IOException {
    layers.getFirst().add(writeNames(names));
  }

  /** Starts an empty patch and returns the number of patches. */
  int startPatch() {
    layers.add(new ArrayList<>());
    return layers.size() - 1;
  }

  /** Appends to the newest patch. A name without RRsets is deleted. */
  void appendToPatch(List<NameRecords> names) throws IOException {
    layers.getLast().add(writeNames(names));
  }

  private BlockRange writeNames(List<NameRecords> names) throws IOException {
    try (BlockBuffer blocks = new BlockBuffer()) {
      for (Iterator<NameRecords> remaining = names.iterator(); remaining.hasNext(); ) {
        byte[] block = Segment.encodeNames(remaining, BLOCK_BYTES);
        blocks.addBlock(block, 0, block.length);
      }
      return file.appendBlocks(blocks);
    }
  }

  /** Passes every name that has records to {@code consumer}, in key order. */
  public void forEachName(Consumer<NameRecords> consumer) {
    List<Iterator<LayerEntry>> entries = new ArrayList<>();
    for (List<BlockRange> layer : layers) {
      int layerIndex = entries.size();
      Iterable<NameRecords> names =
          Iterables.concat(Iterables.transform(Iterables.concat(layer), Segment::decodeNames));
      entries.add(
          Iterators.transform(names.iterator(), records -> new LayerEntry(records, layerIndex)));
    }
    NameKey previousName = null;
    for (Iterator<LayerEntry> merged = Iterators.mergeSorted(entries, NEWEST_FIRST);
        merged.hasNext(); ) {
      NameRecords records = merged.next().records();
      if (!records.name().equals(previousName) && !records.rrsets().isEmpty()) {
        consumer.accept(records);
      }
      previousName = records.name();
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
