package io.sablewire.zonedb.bulk;

import static com.google.common.base.Preconditions.checkArgument;
import static io.sablewire.zonedb.Pipeline.toByteArrays;

import io.sablewire.core.build.ReadLimitException;
import io.sablewire.core.keys.NameList;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.zonedb.Pipeline;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/**
 * Names that are read from their segments, and those segments without them. The caller keeps other
 * writers of the generation out until it has written both.
 */
public final class UnpackedNames {
  /** Bounds a result, because one segment can be as large as the largest name. */
  public static final int MAX_NAME_COUNT = 256;

  private static final String DELETE_SEGMENTS =
      "DELETE FROM name_segments WHERE generation = ? AND last_key = ANY (?::bytea[])";

  private final long generation;
  private final Set<NameKey> selectedNames;
  private final long maxBytes;
  private final List<NameRecords> foundNames = new ArrayList<>();
  private final List<byte[]> replacedKeys = new ArrayList<>();
  private final RowBatch remainders = new RowBatch();
  private final SegmentEncoder encoder = new SegmentEncoder();
  private long byteCount;

  /**
   * Adds the query to {@code pipeline}, whose execution throws {@link ReadLimitException} as soon
   * as the RDATA of {@code names} exceeds {@code maxBytes}.
   */
  public static UnpackedNames addQuery(
      Pipeline pipeline, long generation, Collection<NameKey> names, long maxBytes) {
    checkArgument(names.size() <= MAX_NAME_COUNT, "nameCount=%s is above the limit", names.size());
    UnpackedNames result = new UnpackedNames(generation, Set.copyOf(names), maxBytes);
    pipeline.addQuery(
        SegmentStore.FIND_SEGMENTS,
        result::splitSegment,
        Long.MAX_VALUE,
        toByteArrays(names, name -> name.bytes().array()),
        generation);
    return result;
  }

  private UnpackedNames(long generation, Set<NameKey> selectedNames, long maxBytes) {
    this.generation = generation;
    this.selectedNames = selectedNames;
    this.maxBytes = maxBytes;
  }

  private void splitSegment(ResultSet row) throws SQLException {
    NameList packed = Segment.decodeList(row.getBytes(2));
    int previousCount = foundNames.size();
    for (int i = 0; i < packed.getNameCount(); i++) {
      if (selectedNames.contains(packed.getName(i))) {
        foundNames.add(packed.getRecords(i));
        byteCount += foundNames.getLast().getRdataBytes();
      } else {
        encoder.addName(packed, i);
      }
    }
    if (byteCount > maxBytes) {
      throw new ReadLimitException(maxBytes);
    }
    if (foundNames.size() > previousCount) {
      replacedKeys.add(row.getBytes(1));
      if (!encoder.isEmpty()) {
        remainders.addSegment(encoder.closeSegment());
      }
    }
    encoder.clearNames();
  }

  public long getGeneration() {
    return generation;
  }

  /** Returns the selected names that were in a segment. */
  public List<NameRecords> getNames() {
    return foundNames;
  }

  long getByteCount() {
    return byteCount;
  }

  /**
   * Removes {@link #getNames} from their segments. The caller must write them to {@code rrsets}.
   */
  public Pipeline addRemoval(Pipeline pipeline) {
    pipeline.addCommand(DELETE_SEGMENTS, generation, toByteArrays(replacedKeys, key -> key));
    return remainders.addInsertions(pipeline, generation);
  }
}
