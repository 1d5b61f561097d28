package io.sablewire.edge.dns;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import io.sablewire.core.build.SweepRange;
import io.sablewire.core.model.Change;
import io.sablewire.core.store.BuildState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.xbill.DNS.Type;

/**
 * After each batch, every query has the answer of a full rebuild of some version. That version is
 * no older than its previous answer's, or than a change that is in sync.
 */
final class RandomDelayedZoneTest {
  private static final int SEED_COUNT = Integer.getInteger("zones.seeds", 200);
  private static final List<String> NAMES =
      List.of(
          "*",
          "*.b",
          "a.*.c",
          "a",
          "a.a",
          "b",
          "!.b",
          "x.b",
          "y.x.b",
          "z.b",
          "c",
          "x.c",
          "f.e",
          "g.e",
          "*.g.e",
          "a.b.c.d.g.e",
          "b.b.c.d.g.e",
          "z");
  private static final List<String> QUERY_NAMES =
      NAMES.stream()
          .flatMap(name -> Stream.of(name, "q." + name, name.replaceFirst("^[^.]*\\.", "")))
          .distinct()
          .toList();

  private static final List<String> EDITED_NAMES =
      NAMES.stream().filter(name -> !name.startsWith("*")).toList();

  enum Workload {
    ONE_IMPORT,
    OVERLAPPING_IMPORTS,
    IMPORTS_AND_REBUILDS,
    SPLIT_BUILD,
    IMPORTS_AND_EDITS,
    IMPORTS_AND_WILDCARD_OR_CUT_EDITS
  }

  private record Version(Change change, Map<String, String> answers) {}

  private final List<Version> versions = new ArrayList<>();
  private final Map<String, Integer> servedIndexes = new HashMap<>();
  private final List<String> history = new ArrayList<>();
  private final Set<String> editedLabels = new HashSet<>();
  private final Set<String> editedCutLabels = new HashSet<>();
  private Map<String, String> records;
  private boolean hasEditsBesideImport;
  private boolean editsCuts;
  private Random random;
  private DelayedZone zone;

  @ParameterizedTest
  @EnumSource
  void answersEveryQueryFromOneVersion(Workload workload) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      random = new Random(seed);
      versions.clear();
      servedIndexes.clear();
      history.clear();
      editedLabels.clear();
      editedCutLabels.clear();
      editsCuts = workload != Workload.IMPORTS_AND_EDITS;
      hasEditsBesideImport =
          workload == Workload.IMPORTS_AND_EDITS
              || workload == Workload.IMPORTS_AND_WILDCARD_OR_CUT_EDITS;
      records = new TreeMap<>();
      zone = new DelayedZone(generateZone());
      recordVersion(zone.domain.getLastChange());
      if (workload == Workload.SPLIT_BUILD) {
        commitBurst();
      } else {
        recordVersion(zone.commitImport(generateZone()));
      }
      zone.domain.applyBatch();
      int remainingWrites = random.nextInt(1, 6);
      for (checkAnswers(); zone.domain.getState().hasOpenWork(); checkAnswers()) {
        if (workload == Workload.SPLIT_BUILD) {
          zone.applyBatches(1);
          continue;
        }
        SweepRange range = zone.domain.scanRange(zone.zoneId, random.nextInt(1, 5));
        if (workload != Workload.ONE_IMPORT && random.nextInt(5) == 0 && remainingWrites-- > 0) {
          commitWrite(workload);
          if (random.nextBoolean()) {
            zone.domain.applyBatch();
            checkAnswers();
            continue;
          }
        }
        history.add("to " + range.names().to());
        zone.domain.applyBatch(range);
      }
    }
  }

  private void commitWrite(Workload workload) {
    if (workload == Workload.IMPORTS_AND_REBUILDS && random.nextBoolean()) {
      history.add("rebuild");
      zone.domain.requestRebuild(zone.zoneId);
    } else if (workload == Workload.IMPORTS_AND_EDITS && random.nextInt(4) > 0) {
      commitEdit(EDITED_NAMES.get(random.nextInt(EDITED_NAMES.size())));
    } else if (workload == Workload.IMPORTS_AND_WILDCARD_OR_CUT_EDITS && random.nextInt(4) > 0) {
      commitEdit(NAMES.get(random.nextInt(NAMES.size())));
    } else {
      recordVersion(zone.commitImport(generateZone()));
    }
  }

  private void commitBurst() {
    List<String> names = new ArrayList<>(NAMES);
    Collections.shuffle(names, random);
    names.subList(0, 12).forEach(this::commitEdit);
  }

  private void commitEdit(String name) {
    String text = random.nextBoolean() ? name : generateRecord(name, editsCuts);
    history.add("edit " + text);
    editedLabels.add(Splitter.on('.').splitToList(name).getFirst());
    if (text.contains(":NS:") || text.contains(":DNAME:")) {
      editedCutLabels.add(
          Splitter.onPattern("[:.]").splitToList(text.substring(name.length())).get(2));
    }
    records.compute(name, (_, _) -> text.equals(name) ? null : text);
    recordVersion(zone.commitEdit(text));
  }

  private String generateZone() {
    int keptPercent = random.nextInt(100);
    for (String name : NAMES) {
      if (records.isEmpty() || random.nextInt(100) >= keptPercent) {
        records.compute(name, (_, _) -> random.nextInt(5) < 2 ? generateRecord(name, true) : null);
      }
    }
    String text = String.join(" ", records.values()) + " m:TXT:m";
    history.add("import " + text);
    return text.strip();
  }

  private String generateRecord(String name, boolean allowsCuts) {
    return switch (random.nextInt(allowsCuts ? 0 : 3, 12)) {
      case 0 -> "%s:NS:s%d.%s".formatted(name, history.size(), name);
      case 1 -> "%s:NS:%s".formatted(name, NAMES.get(random.nextInt(NAMES.size())));
      case 2 -> "%s:DNAME:r%d".formatted(name, history.size());
      case 3, 4, 5 ->
          "%s:CNAME:%s".formatted(name, QUERY_NAMES.get(random.nextInt(QUERY_NAMES.size())));
      default -> "%s:TXT:t%d-%d".formatted(name, history.size(), NAMES.indexOf(name));
    };
  }

  private void recordVersion(Change change) {
    versions.add(new Version(change, queryNames(zone.rebuildStore())));
  }

  private static Map<String, String> queryNames(MemoryDnsStore store) {
    return Maps.toMap(QUERY_NAMES, name -> DelayedZone.queryName(store, name, Type.TXT));
  }

  private void checkAnswers() {
    Map<String, String> answers = queryNames(zone.copyStore());
    for (int index = 0; index < versions.size(); index++) {
      Change change = versions.get(index).change();
      if (zone.domain.getState().getProgress(change) == BuildState.IN_SYNC
          && zone.domain.isVisible(change)) {
        for (String name : QUERY_NAMES) {
          if (change.names().isEmpty() || change.names().getFirst().toString().equals(name)) {
            servedIndexes.merge(name, index, Math::max);
          }
        }
      }
    }
    answers.forEach(
        (name, answer) -> {
          // An edit beside an import applies to its name or cut in the old zone's alias chains too.
          if (hasEditsBesideImport
              && followsAliasToEditedName(answer)
              && !history.toString().contains("edit " + name + ":")) {
            return;
          }
          int minIndex = servedIndexes.getOrDefault(name, 0);
          int index =
              IntStream.range(minIndex, versions.size())
                  .filter(candidate -> isAnswerOfVersion(name, answer, candidate))
                  .findFirst()
                  .orElse(-1);
          assertThat(index)
              .as(
                  () ->
                      "name=%s answer=%s minIndex=%d expected=%s history=%s"
                          .formatted(
                              name,
                              answer,
                              minIndex,
                              versions.stream().map(each -> each.answers().get(name)).toList(),
                              history))
              .isNotNegative();
          servedIndexes.put(name, index);
        });
  }

  /** {@code answer} has only the first label of each alias target, so only that is compared. */
  private boolean followsAliasToEditedName(String answer) {
    List<String> labels = Splitter.on(' ').splitToList(answer);
    return labels.subList(0, labels.size() - 1).stream().anyMatch(editedLabels::contains)
        || labels.stream().skip(1).anyMatch(editedCutLabels::contains);
  }

  /** The last RRset of an alias chain may be of a later version, as its own name's answer is. */
  private boolean isAnswerOfVersion(String name, String answer, int index) {
    String expected = versions.get(index).answers().get(name);
    int lastSpace = answer.lastIndexOf(' ');
    String lastData = answer.substring(lastSpace + 1);
    return answer.equals(expected)
        || (lastSpace > 0
            && lastData.startsWith("t")
            && expected.startsWith(answer.substring(0, lastSpace + 1))
            && versions.stream()
                .skip(index + 1)
                .anyMatch(version -> version.answers().containsValue(lastData)));
  }
}
