package io.sablewire.failover.agent;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.sablewire.failover.rules.StoredRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The newest record on which this node may have acted, kept in a file. Not thread-safe. */
final class RememberedRecord {
  private static final Logger LOG = LoggerFactory.getLogger(RememberedRecord.class);
  private static final ObjectMapper JSON = new ObjectMapper();

  private final Path file;
  private StoredRecord record = StoredRecord.ABSENT;

  RememberedRecord(Path nodeDirectory) throws IOException {
    file = nodeDirectory.resolve("failover-record.json");
    if (Files.exists(file)) {
      byte[] content = Files.readAllBytes(file);
      try {
        record = JSON.readValue(content, StoredRecord.class);
      } catch (IOException e) {
        LOG.warn("Ignoring the damaged file={}: {}", file, e.toString());
      }
    }
  }

  StoredRecord getRecord() {
    return record;
  }

  void saveRecord(StoredRecord next) throws IOException {
    if (!next.equals(record)) {
      DurableFiles.writeFile(file, JSON.writeValueAsBytes(next));
      record = next;
    }
  }
}
