package io.sablewire.cli.parser;

import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The {@code sablewire} command without its subcommands. */
@Command(
    name = "sablewire",
    description = "Turns DNS edits into edge data with targeted builds.",
    version = "sablewire 1.0.0",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT)
public class RootCommand {}
