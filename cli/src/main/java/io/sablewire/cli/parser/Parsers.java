package io.sablewire.cli.parser;

import io.sablewire.runtime.UsageException;
import picocli.CommandLine;

/** Creates picocli parsers with the settings and the error handling that all commands share. */
public final class Parsers {
  private Parsers() {}

  /** Returns a parser for {@code command} that prints a {@link UsageException} as one line. */
  public static CommandLine createParser(Object command) {
    return configureParser(new CommandLine(command));
  }

  /**
   * Like {@link #createParser}, for a {@code sablewire} command that has only {@code subcommand}.
   */
  public static CommandLine createSubcommandParser(Class<?> subcommand) {
    return configureParser(new CommandLine(new RootCommand()).addSubcommand(subcommand));
  }

  private static CommandLine configureParser(CommandLine parser) {
    return parser
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        // Otherwise a value such as -hXYZ would print the help and exit with 0.
        .setPosixClusteredShortOptionsAllowed(false)
        .setExecutionStrategy(
            result -> {
              try {
                ArgumentChecker.checkArguments(result);
              } catch (UsageException e) {
                throw new CommandLine.ExecutionException(parser, e.toString(), e);
              }
              return new CommandLine.RunLast().execute(result);
            })
        .setExecutionExceptionHandler(
            (exception, commandLine, _) -> {
              if (exception instanceof UsageException) {
                commandLine.getErr().println("error: " + exception.getMessage());
              } else {
                exception.printStackTrace(commandLine.getErr());
              }
              // Not 1, which means "keys differ" for verify.
              return CommandLine.ExitCode.USAGE;
            });
  }
}
