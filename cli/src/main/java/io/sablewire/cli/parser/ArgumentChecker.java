package io.sablewire.cli.parser;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;
import io.sablewire.runtime.UsageException;
import java.util.List;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParseResult;

/** Refuses arguments that the shell or the JVM has changed from what the user meant. */
final class ArgumentChecker {
  private static final ImmutableSet<String> NODE_COMMANDS =
      ImmutableSet.of("api", "builder", "edge");
  private static final ImmutableSet<String> FREE_TEXT_NAMES =
      ImmutableSet.of("--description", "RDATA");
  private static final int REPLACEMENT_CHARACTER = 0xFFFD;

  private ArgumentChecker() {}

  static void checkArguments(ParseResult result) {
    if (NODE_COMMANDS.contains(result.commandSpec().name())) {
      return;
    }
    // picocli reads --flag= as false, and records it like a flag that has no value.
    for (String word : result.expandedArgs()) {
      List<String> parts = Splitter.on('=').limit(2).splitToList(word);
      OptionSpec flag = result.commandSpec().optionsMap().get(parts.getFirst());
      if (flag != null && flag.typeInfo().isBoolean() && parts.getLast().isBlank()) {
        throw new UsageException("%s is empty", parts.getFirst());
      }
    }
    for (ArgSpec argument : result.matchedArgs()) {
      String name =
          argument instanceof OptionSpec option ? option.longestName() : argument.paramLabel();
      for (String value : argument.originalStringValues()) {
        if (value.indexOf(REPLACEMENT_CHARACTER) >= 0) {
          throw new UsageException(
              "%s has bytes that are not valid in the locale's encoding=%s: use a UTF-8 locale, or \\DDD escapes in records",
              name, System.getProperty("native.encoding"));
        }
        // An unset shell variable must not select everything, or a default.
        boolean isEmpty = value.isBlank() || argument.stringValues().isEmpty();
        if (isEmpty && !argument.typeInfo().isBoolean() && !FREE_TEXT_NAMES.contains(name)) {
          throw new UsageException("%s is empty", name);
        }
      }
    }
    result.subcommands().forEach(ArgumentChecker::checkArguments);
  }
}
