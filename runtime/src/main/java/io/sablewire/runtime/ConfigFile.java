package io.sablewire.runtime;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Stack;
import picocli.CommandLine.IParameterConsumer;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/**
 * Expands {@code --config FILE} to the flags in that file: one {@code flag = value} per line,
 * repeated for a repeatable flag. Relative paths are resolved against the file's directory.
 */
final class ConfigFile implements IParameterConsumer {
  @Override
  @SuppressWarnings("JdkObsolete") // picocli's interface uses Stack.
  public void consumeParameters(Stack<String> arguments, ArgSpec option, CommandSpec command) {
    if (arguments.isEmpty()) {
      throw new ParameterException(command.commandLine(), "--config requires a FILE");
    }
    Path file = Path.of(arguments.pop()).toAbsolutePath();
    option.setValue(file);
    try {
      expandFlags(file, arguments, command).reversed().forEach(arguments::push);
    } catch (IOException | UsageException e) {
      throw new ParameterException(
          command.commandLine(), "Cannot read --config=%s: %s".formatted(file, e.getMessage()));
    }
  }

  private static List<String> expandFlags(Path file, List<String> remaining, CommandSpec command)
      throws IOException {
    List<String> flags = new ArrayList<>();
    int lineNumber = 0;
    for (String line : Files.readAllLines(file)) {
      lineNumber++;
      String text = line.replace("\uFEFF", "").strip();
      if (text.isEmpty() || text.startsWith("#")) {
        continue;
      }
      List<String> fields = Splitter.on('=').limit(2).trimResults().splitToList(text);
      String flag = "--" + fields.getFirst().toLowerCase(Locale.ROOT);
      OptionSpec option = command.findOption(flag);
      if (fields.size() != 2) {
        throw new UsageException("line %d: expected 'flag = value'", lineNumber);
      }
      if (option == null || flag.equals("--config")) {
        throw new UsageException("line %d: unknown flag '%s'", lineNumber, fields.getFirst());
      }
      boolean isOverridden =
          !option.originalStringValues().isEmpty()
              || remaining.stream().anyMatch(argument -> (argument + "=").startsWith(flag + "="));
      if (!isOverridden) {
        String value = fields.getLast();
        flags.add(flag + "=" + (option.type() == Path.class ? file.resolveSibling(value) : value));
      }
    }
    return flags;
  }
}
