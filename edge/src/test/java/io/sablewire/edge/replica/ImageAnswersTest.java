package io.sablewire.edge.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.sablewire.core.keys.ImageFile;
import io.sablewire.edge.dns.DnsSnapshot;
import io.sablewire.edge.dns.ModelZone;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.xbill.DNS.Type;

/** After each batch of an import and of the edits beside it, all answers are of one version. */
final class ImageAnswersTest {
  private enum Order {
    EDITS_AFTER_THE_SWITCH,
    EDITS_BEFORE_THE_SWITCH,
    FILE_AFTER_THE_EDITS
  }

  private final Set<String> queryNames = new TreeSet<>(Set.of("@"));
  private ImageFixture node;

  @ParameterizedTest
  @CsvFileSource(resources = "image-answers.txt", delimiter = '|')
  void answersFromTheOldZoneAndThenFromTheNewOne(
      String oldZone,
      String imports,
      String edits,
      String name,
      String oldAnswer,
      String newAnswer,
      @TempDir Path directory) {
    for (String entry :
        Splitter.onPattern("[ ,]+").split(String.join(" ", oldZone, imports, name))) {
      String owner = entry.replaceFirst(":.*", "").replaceFirst("^\\.$", "q");
      queryNames.addAll(List.of(owner, "q." + owner, owner.replaceFirst("^[^.]*\\.", "")));
    }
    try (ImageFixture fixture = new ImageFixture(directory)) {
      node = fixture;
      for (Order order : Order.values()) {
        for (boolean isOldZonePlain : List.of(true, false)) {
          if (isOldZonePlain) {
            node.writePlainZone(ModelZone.parse(oldZone));
          } else {
            node.importZone(oldZone, true);
          }
          assertThat(node.queryName(name)).isEqualTo(oldAnswer);
          runImports(splitSteps(imports), splitSteps(edits), order);
          assertThat(node.queryName(name)).isEqualTo(newAnswer);
        }
      }
    }
  }

  private static List<String> splitSteps(String text) {
    return text == null ? List.of() : Splitter.on(',').trimResults().splitToList(text);
  }

  private void runImports(List<String> imports, List<String> edits, Order order) {
    ImageFile file = null;
    DnsSnapshot pinned = null;
    for (String text : imports) {
      // The extra name makes each file a new one, which the node lacks.
      file = node.stageImage(ModelZone.parse(text + " version" + node.version + ":TXT:unique"));
      if (order != Order.FILE_AFTER_THE_EDITS) {
        node.installFile(file);
      } else if (pinned == null) {
        pinned = node.zone.createSnapshot(node.version);
      }
      checkAnswers(pinned);
      for (String edit : order == Order.EDITS_BEFORE_THE_SWITCH ? edits : List.<String>of()) {
        node.editZone(edit);
        checkAnswers(null);
        node.editStagedZone(edit);
        checkAnswers(null);
      }
      node.switchToStagedImage();
      checkAnswers(pinned);
    }
    for (String edit : order == Order.EDITS_BEFORE_THE_SWITCH ? List.<String>of() : edits) {
      node.editZone(edit);
      checkAnswers(pinned);
    }
    node.installFile(file);
    checkAnswers(null);
  }

  /** Expects the newest version unless {@code pinned} is given. */
  private void checkAnswers(DnsSnapshot pinned) {
    DnsSnapshot expected = pinned == null ? node.zone.createSnapshot(node.version) : pinned;
    try (DnsSnapshot actual = node.store.openBoundedSnapshot()) {
      for (String name : queryNames) {
        for (int type : List.of(Type.TXT, Type.CNAME)) {
          assertThat(ModelZone.queryResponse(actual, name, type))
              .as("name=%s type=%d version=%d", name, type, node.version)
              .isEqualTo(ModelZone.queryResponse(expected, name, type));
        }
      }
    }
  }
}
