package io.sablewire.zonedb.bulk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import java.io.ByteArrayOutputStream;
import java.sql.Connection;
import java.sql.SQLException;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** Rows for one table in PostgreSQL's binary COPY format. */
final class CopyBuffer {
  /** The signature, the flags and the length of the header extension. */
  private static final byte[] HEADER = "PGCOPY\n\377\r\n\0\0\0\0\0\0\0\0\0".getBytes(ISO_8859_1);

  private static final byte[] TRAILER = {-1, -1};

  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
  private final ByteArrayDataOutput output = ByteStreams.newDataOutput(bytes);
  private final String target;
  private int rowCount;

  private CopyBuffer(String target) {
    this.target = target;
  }

  /** Creates a buffer for {@link #addRRsets}. */
  static CopyBuffer createForRRsets() {
    return new CopyBuffer("rrsets (generation, name_key, type, ttl, rdata)");
  }

  /** Creates a buffer for {@link #addSegment}. */
  static CopyBuffer createForSegments() {
    return new CopyBuffer(
        "name_segments (generation, last_key, rrset_count, has_wildcard, has_delegation,"
            + " has_dname, names)");
  }

  void addRRsets(long generation, NameRecords records) {
    for (RRset rrset : records.rrsets()) {
      startRow(5, generation, records.name().bytes());
      writeInteger(rrset.type());
      writeInteger(rrset.ttl());
      writeBytes(rrset.encodedRdata());
    }
  }

  void addSegment(long generation, Segment segment) {
    startRow(7, generation, segment.lastKey().bytes());
    writeInteger(segment.rrsetCount());
    writeBoolean(segment.traits().hasWildcard());
    writeBoolean(segment.traits().hasDelegation());
    writeBoolean(segment.traits().hasDname());
    writeBytes(segment.names());
  }

  int getRowCount() {
    return rowCount;
  }

  int getByteCount() {
    return bytes.size();
  }

  void copyRows(Connection connection) throws SQLException {
    CopyIn copy =
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyIn("COPY " + target + " FROM STDIN (FORMAT binary)");
    copy.writeToCopy(HEADER, 0, HEADER.length);
    copy.writeToCopy(bytes.toByteArray(), 0, bytes.size());
    copy.writeToCopy(TRAILER, 0, TRAILER.length);
    copy.endCopy();
  }

  private void startRow(int columnCount, long generation, Bytes key) {
    rowCount++;
    output.writeShort(columnCount);
    output.writeInt(Long.BYTES);
    output.writeLong(generation);
    writeBytes(key);
  }

  private void writeInteger(int value) {
    output.writeInt(Integer.BYTES);
    output.writeInt(value);
  }

  private void writeBoolean(boolean value) {
    output.writeInt(1);
    output.writeBoolean(value);
  }

  private void writeBytes(Bytes value) {
    output.writeInt(value.length());
    output.write(value.array());
  }
}
