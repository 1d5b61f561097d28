package io.sablewire.api.zonefile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class RunSortTest {
  @Test
  void sortsAndMergesRunsWithLongSharedPrefixes() {
    Random random = new Random(1);
    for (int runCount = 0; runCount < 20; runCount++) {
      List<ParsedRecord> expected = new ArrayList<>();
      List<Supplier<ParsedRecord>> runs = new ArrayList<>();
      for (int i = 0; i < runCount; i++) {
        ParsedRecord[] run = new ParsedRecord[random.nextInt(4) * 200];
        for (int j = 0; j < run.length; j++) {
          byte[] bytes = new byte[1 + random.nextInt(150)];
          bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(-1, 2);
          run[j] = new ParsedRecord(bytes);
          expected.add(run[j]);
        }
        RunSorter.sortRecords(run);
        runs.add(new ArrayDeque<>(Arrays.asList(run))::poll);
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
