package io.sablewire.core.rdata;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.InvalidInputException;
import io.sablewire.core.model.RecordTypes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares the codec with BIND on records of every type, and on seeded mutations of them. */
class BindComparisonTest {
  private static final int MUTATION_COUNT = 300;
  private static final List<String> FRAGMENTS =
      Splitter.on('~')
          .splitToList(
              "~~~ ~ ~0~1~2~3~9~00~255~256~65535~65536~4294967296~a~F~z~S~m~h~-~+~_~.~,~:~=~/~!~*~?~|~[~]~{~}~^~$~%~@~é~\"\"~\"x\"~\\\"~\\\\~\\~\\000~\\25~\\256~\\,");

  private final Random random = new Random(1);
  @TempDir private Path directory;

  @Test
  void acceptsValidRecordsWithTheBytesOfBind() throws Exception {
    List<String> entries = readValidEntries();
    for (String prefix : List.of("SVCB 1 . key999=", "CAA 0 issue ", "URI 1 1 ")) {
      entries.add(prefix + '"' + "x".repeat(3_000) + '"');
    }

    assertThat(new BindCompiler(directory).compileEntries(entries).keySet()).containsAll(entries);
    assertThat(entries).filteredOn(entry -> parseEntry(entry) == null).isEmpty();
    assertThat(findDifferences(entries)).isEmpty();
  }

  @Test
  void storesMutatedTextAsBindDoesOrRefusesIt() throws Exception {
    Set<String> entries = new TreeSet<>();
    for (String entry : readValidEntries()) {
      for (int i = 0; i < MUTATION_COUNT; i++) {
        entries.add(mutateText(i % 3 == 0 ? mutateText(entry) : entry));
      }
    }
    // An unclosed quote or parenthesis would hide the following entries from BIND.
    entries.removeIf(entry -> splitEntry(entry).isEmpty());

    assertThat(findDifferences(entries)).isEmpty();
  }

  @Test
  void storesMutatedWireDataAsBindDoesOrRefusesIt() throws Exception {
    List<String> validEntries = readValidEntries();
    Map<String, Bytes> compiled = new BindCompiler(directory).compileEntries(validEntries);
    Set<String> entries = new TreeSet<>();
    for (String entry : validEntries) {
      Bytes wire = Objects.requireNonNull(compiled.get(entry), entry);
      for (int i = 0; i < MUTATION_COUNT; i++) {
        entries.add(formatGenericEntry(entry, mutateWire(i % 3 == 0 ? mutateWire(wire) : wire)));
      }
    }
    // Any type that BIND knows must be validated, and exported with a mnemonic that it knows.
    for (int type = 7; type < 300; type++) {
      entries.add("TYPE%d \\# 0".formatted(type));
      entries.add("TYPE%d \\# 2 0161".formatted(type));
    }

    assertThat(findDifferences(entries)).isEmpty();
  }

  @Test
  void refusesMalformedExpressionBesideUnknownNaptrFlag() {
    assertThat(parseEntry("NAPTR 1 1 x service malformed .")).isNull();
  }

  private List<String> findDifferences(Collection<String> entries) throws Exception {
    BindCompiler bind = new BindCompiler(directory);
    Map<String, Bytes> compiled = bind.compileEntries(entries);
    Map<String, Bytes> exports = new HashMap<>();
    List<String> differences = new ArrayList<>();
    for (String entry : entries) {
      Bytes actual = parseEntry(entry);
      Bytes expected = compiled.get(entry);
      if (actual == null) {
        continue;
      }
      String export =
          RdataCodec.formatForExport(RecordTypes.parseType(splitEntry(entry).getFirst()), actual);
      exports.put(export, actual);
      if (expected == null) {
        differences.add("BIND refuses " + entry);
      } else if (!actual.equals(convertNamesToLowerCase(entry, expected))) {
        differences.add(
            "%s: expected=%s actual=%s".formatted(entry, expected.toHex(), actual.toHex()));
      }
    }
    assertThat(exports.size()).isGreaterThan(entries.size() / 10);
    Map<String, Bytes> reloaded = bind.compileEntries(exports.keySet());
    exports.forEach(
        (entry, rdata) -> {
          if (!rdata.equals(reloaded.get(entry)) || !rdata.equals(parseEntry(entry))) {
            differences.add("The export %s does not load as %s".formatted(entry, rdata.toHex()));
          }
        });
    return differences;
  }

  /** Returns null if the codec refuses {@code wire}, or changes more than its letter case. */
  private static @Nullable Bytes convertNamesToLowerCase(String entry, Bytes wire) {
    Bytes canonical = parseEntry(formatGenericEntry(entry, wire));
    return canonical != null
            && Ascii.equalsIgnoreCase(
                new String(wire.array(), ISO_8859_1), new String(canonical.array(), ISO_8859_1))
        ? canonical
        : null;
  }

  private String mutateText(String entry) {
    int start = random.nextInt(entry.indexOf(' ') + 1, entry.length() + 1);
    int end = Math.min(entry.length(), start + random.nextInt(random.nextInt(5) == 0 ? 20 : 2));
    return entry.substring(0, start)
        + FRAGMENTS.get(random.nextInt(FRAGMENTS.size()))
        + entry.substring(end);
  }

  private Bytes mutateWire(Bytes wire) {
    int start = random.nextInt(wire.length() + 1);
    Bytes prefix = wire.slice(0, start);
    Bytes value =
        Bytes.wrap(
            new byte[] {(byte) (random.nextBoolean() ? random.nextInt(-3, 8) : random.nextInt())});
    return switch (random.nextInt(6)) {
      case 0 -> prefix;
      case 1 -> prefix.concat(value).concat(wire.slice(start, wire.length()));
      default ->
          prefix
              .concat(value)
              .concat(wire.slice(Math.min(start + 1, wire.length()), wire.length()));
    };
  }

  private static List<String> readValidEntries() throws IOException {
    return new ArrayList<>(
        Resources.readLines(
            Resources.getResource(BindComparisonTest.class, "valid-records.txt"), UTF_8));
  }

  private static String formatGenericEntry(String entry, Bytes wire) {
    return splitEntry(entry).getFirst() + " " + RdataCodec.formatGeneric(wire.array());
  }

  private static List<String> splitEntry(String entry) {
    try {
      return EntryTokenizer.splitValue(entry.getBytes(UTF_8));
    } catch (InvalidInputException _) {
      return List.of();
    }
  }

  private static @Nullable Bytes parseEntry(String entry) {
    List<String> tokens = splitEntry(entry);
    try {
      return RdataCodec.parse(
          RecordTypes.parseType(tokens.getFirst()),
          tokens.subList(1, tokens.size()),
          BindCompiler.ORIGIN);
    } catch (InvalidInputException _) {
      return null;
    }
  }
}
