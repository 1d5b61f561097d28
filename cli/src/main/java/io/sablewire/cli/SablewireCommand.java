package io.sablewire.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.sablewire.api.ApiCommand;
import io.sablewire.builder.BuilderCommand;
import io.sablewire.checker.CheckCommand;
import io.sablewire.cli.backup.BackupCommand;
import io.sablewire.cli.backup.RestoreCommand;
import io.sablewire.cli.commands.AcceptHistoryCommand;
import io.sablewire.cli.commands.AccountsCommand;
import io.sablewire.cli.commands.CompletionCommand;
import io.sablewire.cli.commands.CredentialsCommand;
import io.sablewire.cli.commands.DnssecCommand;
import io.sablewire.cli.commands.ExplainCommand;
import io.sablewire.cli.commands.RecordsCommand;
import io.sablewire.cli.commands.SettingsCommand;
import io.sablewire.cli.commands.SitesCommand;
import io.sablewire.cli.commands.ZonesCommand;
import io.sablewire.cli.demo.DemoCommand;
import io.sablewire.cli.parser.Parsers;
import io.sablewire.cli.parser.RootCommand;
import io.sablewire.cli.shards.ShardsCommand;
import io.sablewire.cli.verify.VerifyCommand;
import io.sablewire.edge.EdgeCommand;
import io.sablewire.launcher.deploy.DeployCommand;
import io.sablewire.launcher.local.LocalCommand;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintWriter;
import java.nio.charset.Charset;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point of {@code bin/sablewire}. */
@Command(
    subcommands = {
      LocalCommand.class,
      DeployCommand.class,
      VerifyCommand.class,
      ShardsCommand.class,
      BackupCommand.class,
      RestoreCommand.class,
      ApiCommand.class,
      BuilderCommand.class,
      EdgeCommand.class,
      CheckCommand.class,
      DemoCommand.class,
      ZonesCommand.class,
      RecordsCommand.class,
      SettingsCommand.class,
      DnssecCommand.class,
      ExplainCommand.class,
      AccountsCommand.class,
      CredentialsCommand.Tokens.class,
      CredentialsCommand.TsigKeys.class,
      SitesCommand.class,
      AcceptHistoryCommand.class,
      CompletionCommand.class,
    })
public final class SablewireCommand extends RootCommand {
  private SablewireCommand() {}

  public static void main(String[] arguments) {
    System.exit(createParser(arguments).setOut(openOutput()).execute(arguments));
  }

  /** Unlike a writer on System.out, this one notices a full disk or a closed pipe. */
  private static PrintWriter openOutput() {
    Charset charset = System.out.charset().equals(US_ASCII) ? UTF_8 : System.out.charset();
    return new PrintWriter(new FileOutputStream(FileDescriptor.out), true, charset);
  }

  /** Builds only the subcommand that is named, because all of them take 0.35 s of CPU time. */
  private static CommandLine createParser(String[] arguments) {
    for (Class<?> subcommand : SablewireCommand.class.getAnnotation(Command.class).subcommands()) {
      if (arguments.length > 0
          && subcommand != CompletionCommand.class
          && subcommand.getAnnotation(Command.class).name().equals(arguments[0])) {
        return Parsers.createSubcommandParser(subcommand);
      }
    }
    return Parsers.createParser(new SablewireCommand());
  }
}
