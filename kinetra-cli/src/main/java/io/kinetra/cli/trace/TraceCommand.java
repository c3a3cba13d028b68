package io.kinetra.cli.trace;

import picocli.CommandLine.Command;

/** {@code kinetra trace}. */
@Command(
    name = "trace",
    description = "Export, compare, explain or view the trace of a run.",
    subcommands = {ExportCommand.class, DiffCommand.class, ExplainCommand.class, ViewCommand.class})
public final class TraceCommand {}
