package io.sablewire.core.rdata;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.core.model.Bytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.xbill.DNS.DNSInput;
import org.xbill.DNS.Name;
import org.xbill.DNS.Type;

/** Converts entries of the form {@code TYPE DATA} to wire RDATA with BIND's named-compilezone. */
record BindCompiler(Path directory) {
  static final Name ORIGIN = Name.fromConstantString("zone.test.");
  private static final Pattern ERROR_LINE =
      Pattern.compile(
          "(?m)^(?!.*(?:warning|signature has expired|old style DNSSEC)).*?input\\.zone:(\\d+):");
  private static final Pattern ESCAPE_OR_PARENTHESIS = Pattern.compile("\\\\?([()])|\\\\.");
  private static final int RAW_HEADER_BYTES = 24;

  /** Returns the RDATA of each entry that BIND loads. */
  Map<String, Bytes> compileEntries(Collection<String> entries) throws Exception {
    Map<String, Bytes> rdata = new HashMap<>();
    List<String> batch = new ArrayList<>();
    for (String entry : entries) {
      if (entry.startsWith("SOA")) {
        if (runCompiler("@ 60 " + entry + "\n")) {
          readOutput(List.of(entry), rdata);
        }
      } else {
        batch.add(entry);
      }
    }
    while (!runCompiler(formatZone(batch))) {
      String log = Files.readString(directory.resolve("log"), ISO_8859_1);
      Set<String> refused =
          ERROR_LINE
              .matcher(log)
              .results()
              .map(match -> batch.get(Integer.parseInt(match.group(1)) / 2 - 1))
              .collect(Collectors.toSet());
      assertThat(refused).as(log).isNotEmpty();
      batch.removeAll(refused);
    }
    readOutput(batch, rdata);
    return rdata;
  }

  /** An empty line follows each entry, because BIND reports some errors on the next line. */
  private static String formatZone(List<String> entries) {
    StringBuilder text = new StringBuilder("@ 60 SOA ns. admin. 1 2 3 4 5\n");
    for (int i = 0; i < entries.size(); i++) {
      // After an error, BIND may read a quoted parenthesis as one that joins lines.
      String entry =
          ESCAPE_OR_PARENTHESIS
              .matcher(entries.get(i))
              .replaceAll(
                  match ->
                      match.group(1) == null ? "$0" : "\\\\0" + (int) match.group(1).charAt(0));
      // An NSEC3 record's owner must be base32hex.
      text.append("%032d 60 %s\n\n".formatted(i, entry));
    }
    return text.toString();
  }

  private boolean runCompiler(String text) throws Exception {
    Files.writeString(directory.resolve("input.zone"), text + "\n@ 60 NS ns.\n");
    // Without the integrity checks, BIND sends no query.
    String command =
        "named-compilezone -i none -k ignore -m ignore -n ignore -r ignore -F raw -o output.raw "
            + ORIGIN
            + " input.zone";
    Process process =
        new ProcessBuilder(command.split(" ", -1))
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("log").toFile())
            .start();
    try {
      assertThat(process.waitFor(5, TimeUnit.MINUTES)).as("named-compilezone has exited").isTrue();
      return process.exitValue() == 0;
    } finally {
      process.destroyForcibly();
    }
  }

  /** Reads BIND's raw format, in which every RRset here has one record. */
  private void readOutput(List<String> entries, Map<String, Bytes> rdata) throws IOException {
    DNSInput input = new DNSInput(Files.readAllBytes(directory.resolve("output.raw")));
    input.jump(RAW_HEADER_BYTES);
    while (input.remaining() > 0) {
      input.readByteArray(6); // Total length and class.
      int type = input.readU16();
      input.readByteArray(12); // Covered type, TTL, record count and owner length.
      Name owner = new Name(input);
      Bytes value = Bytes.wrap(input.readByteArray(input.readU16()));
      if (!owner.equals(ORIGIN)) {
        rdata.put(entries.get(Integer.parseInt(owner.getLabelString(0))), value);
      } else if (type == Type.SOA && entries.size() == 1 && entries.getFirst().startsWith("SOA")) {
        rdata.put(entries.getFirst(), value);
      }
    }
  }
}
