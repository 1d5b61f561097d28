package io.sablewire.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.Setting;
import io.sablewire.core.plan.BuildPlanner;
import io.sablewire.core.plan.BuildScope;
import io.sablewire.core.plan.ScopeKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

/** Compares each planner rule with the smallest scope that the oracle's differences require. */
class ScopeMinimalityTest {
  private static final String SEVERAL_RULES = "several rules";

  static List<String> listRules() {
    List<String> rules =
        new ArrayList<>(List.of("wildcard edit", "NS edit", "DNAME edit", "listed import"));
    rules.add(HistoryGenerator.UNKNOWN_SETTING);
    Stream.of(Setting.values()).map(Setting::toString).forEach(rules::add);
    Stream.of(Change.Kind.values())
        .filter(kind -> kind != Change.Kind.UPDATE_SETTINGS)
        .forEach(kind -> rules.add(kind.toString()));
    return rules;
  }

  /** Returns the one rule that decides the scope of {@code change}. */
  static String findRule(Change change) {
    if (change.kind() == Change.Kind.IMPORT && !change.names().isEmpty()) {
      return "listed import";
    }
    List<String> rules = new ArrayList<>(change.settingNames());
    if (!Collections.disjoint(change.names(), HistoryGenerator.WILDCARD_NAMES)) {
      rules.add("wildcard edit");
    }
    if (change.types().contains(Type.NS)) {
      rules.add("NS edit");
    }
    if (change.types().contains(Type.DNAME)) {
      rules.add("DNAME edit");
    }
    if (rules.isEmpty() || change.kind() == Change.Kind.UPDATE_STATUS) {
      rules.add(change.kind().toString());
    }
    return rules.size() == 1 ? rules.getFirst() : SEVERAL_RULES;
  }

  @Test
  void plansTheSmallestOfTheFiveScopesThatCoversEveryChangedKey() {
    Map<String, ScopeKind> plannedKinds = new TreeMap<>();
    Map<String, ScopeKind> requiredKinds = new TreeMap<>();
    for (int seed = 0; seed < 300; seed++) {
      HistoryGenerator generator = new HistoryGenerator(new ModelDatabase(1), new Random(seed));
      for (int i = 0; i < 60; i++) {
        DomainRevision revision = generator.commitRandomWrite();
        BuildScope planned = BuildPlanner.TARGETED.classifyChange(revision.change);
        ScopeKind required = ScopeOracle.computeRequiredKind(revision, planned.names());
        assertThat(planned.kind())
            .as("seed=%d %s", seed, revision.change)
            .isGreaterThanOrEqualTo(required);
        assertThat(planned.names()).containsExactlyInAnyOrderElementsOf(revision.change.names());
        plannedKinds.merge(findRule(revision.change), planned.kind(), ScopeKind::join);
        requiredKinds.merge(findRule(revision.change), required, ScopeKind::join);
      }
    }
    plannedKinds.remove(SEVERAL_RULES);
    assertThat(plannedKinds).containsOnlyKeys(listRules());
    assertThat(
            Maps.filterEntries(
                plannedKinds, rule -> rule.getValue() != requiredKinds.get(rule.getKey())))
        .as("rules that are wider than their changed keys require")
        .containsOnlyKeys(
            // The public interface fixes names_and_metadata. Only the domain key changes.
            "update_status",
            // A newer program may compile the setting into any key.
            HistoryGenerator.UNKNOWN_SETTING,
            // A new zone has only its metadata and apex, so a full build reads no more than those.
            "create_zone");
  }
}
