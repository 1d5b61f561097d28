package io.sablewire.api.zonefile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RunSortTest {
  @Test
  void sortsAndMergesRunsWithLongSharedPrefixes() {
    Random random = new Random(1);
    for (int runCount = 0; runCount < 20; runCount++) {
      List<ParsedRecord> expected = new ArrayList<>();
      List<Supplier<ParsedRecord>> runs = new ArrayList<>();
      for (int i = 0; i < runCount; i++) {
        RunBuffer run = new RunBuffer(0);
        for (int j = random.nextInt(4) * 200; j > 0; j--) {
          byte[] bytes = new byte[1 + random.nextInt(150)];
          bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(-1, 2);
          // The sort does not order records that differ only in trailing zeros.
          bytes[bytes.length - 1] = 2;
          expected.add(new ParsedRecord(bytes));
          run.addRecord(expected.getLast());
        }
        run.sortRecords();
        runs.add(
            new ArrayDeque<>(
                    IntStream.range(0, run.getRecordCount()).mapToObj(run::getRecord).toList())
                ::poll);
      }
      expected.sort(null);
      RunMerger merger = new RunMerger(runs);
      for (ParsedRecord record : expected) {
        assertThat(merger.peekRecord()).isEqualByComparingTo(record);
        merger.skipRecord();
      }
      assertThat(merger.peekRecord()).isNull();
    }
  }
}
