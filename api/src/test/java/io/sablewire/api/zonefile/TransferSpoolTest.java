package io.sablewire.api.zonefile;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TransferSpoolTest {
  @Test
  @SuppressWarnings("NullAway") // A spool uses neither the importer nor the slots.
  void limitsAnAccountToAQuarterOfTheSpillSpace(@TempDir Path directory) throws Exception {
    ImportOptions options = new ImportOptions();
    options.spillSpaceMib = 4;
    TransferImporter importer =
        new TransferImporter(null, new SpillSpace(directory, 4 << 20), null, options);
    try (TransferSpool first = importer.createSpool("a");
        TransferSpool second = importer.createSpool("a");
        TransferSpool foreign = importer.createSpool("b")) {
      addMessages(first, 12);
      assertThatThrownBy(() -> addMessages(second, 12))
          .hasMessageContaining("more than 1048576 bytes");
      addMessages(foreign, 18);
    }
    try (TransferSpool later = importer.createSpool("a")) {
      addMessages(later, 18);
    }
  }

  /** Each message has 60,000 incompressible bytes. The first stays in memory. */
  private static void addMessages(TransferSpool spool, int messageCount) throws IOException {
    byte[] message = new byte[60_000];
    new Random(1).nextBytes(message);
    for (int i = 0; i < messageCount; i++) {
      spool.addMessage(message, i);
    }
  }
}
