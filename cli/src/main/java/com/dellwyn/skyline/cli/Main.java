package com.dellwyn.skyline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dellwyn.skyline.bench.BenchCommand;
import com.dellwyn.skyline.cli.output.StandardOutput;
import com.dellwyn.skyline.cli.output.Terminal;
import com.dellwyn.skyline.server.launch.LaunchException;
import com.dellwyn.skyline.server.node.ConfigException;
import com.dellwyn.skyline.server.node.Versions;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.logging.LogManager;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** The entry point of the command line. It turns every failure into one line on standard error and an exit code. */
@Command(
        name = "skyline",
        description = "Finds the trucks that no other truck beats on distance, price, rating and hours left.")
public final class Main {
    private static final List<Class<?>> COMMANDS = List.of(
            DemoCommand.class,
            ClusterCommand.class,
            NodeCommand.class,
            InitCommand.class,
            QueryCommand.class,
            WatchCommand.class,
            ExplainCommand.class,
            HoldCommand.class,
            ReleaseCommand.class,
            ImportCommand.class,
            ExportCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            StatusCommand.class,
            DrainCommand.class,
            UpgradeCommand.class,
            PartitionsCommand.class,
            RecoverCommand.class,
            CredentialsCommand.class,
            BenchCommand.class,
            HelpCommand.class);

    /** Netty reports it with a hex dump of the response. */
    private static final String NO_HTTP_2_MESSAGE = "First received frame was not SETTINGS";

    @Option(names = "--version", versionHelp = true, description = "Show the version.")
    boolean versionRequested;

    private Main() {}

    public static void main(String[] arguments) {
        Locale.setDefault(Locale.ROOT);
        if (arguments.length == 0 || !arguments[0].equals("node")) {
            // These commands report their own failures, and start faster without a logging framework.
            System.setProperty("slf4j.provider", "org.slf4j.helpers.NOP_FallbackServiceProvider");
            System.setProperty("slf4j.internal.verbosity", "WARN");
            LogManager.getLogManager().reset();
        }
        var stdout = new StandardOutput();
        var out = new PrintWriter(stdout, true, UTF_8);
        CommandLine commandLine = createCommandLine(arguments.length == 0 ? "" : arguments[0])
                .setOut(out)
                .setErr(new PrintWriter(System.err, true, UTF_8))
                .setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setUsageHelpWidth(110)
                .setUsageHelpLongOptionsMaxWidth(32)
                .setExecutionStrategy(Main::runLastCommand)
                .setParameterExceptionHandler(Main::reportUsageError)
                .setExecutionExceptionHandler(Main::reportFailure);
        commandLine.getCommandSpec().version("skyline " + Versions.getBuildVersion());
        addHelpOptions(commandLine);
        int exitCode = commandLine.execute(arguments);
        out.flush();
        stdout.getFailure().ifPresent(message -> printError(commandLine, "standard output: " + message));
        System.exit(stdout.getFailure().isPresent() ? ExitCode.SOFTWARE : exitCode);
    }

    /** Adds only the command {@code name} if there is one, because picocli inspects each command by reflection. */
    private static CommandLine createCommandLine(String name) {
        List<Class<?>> namedCommands = COMMANDS.stream()
                .filter(type -> type != HelpCommand.class
                        && type.getAnnotation(Command.class).name().equals(name))
                .toList();
        var commandLine = new CommandLine(new Main());
        (namedCommands.isEmpty() ? COMMANDS : namedCommands).forEach(commandLine::addSubcommand);
        return commandLine;
    }

    /** Only the last command runs, so it refuses the options of the commands before it. */
    private static int runLastCommand(ParseResult parseResult) {
        for (String argument : parseResult.originalArgs()) {
            // The JVM puts this character in place of the bytes that it cannot decode.
            if (argument.indexOf('\uFFFD') >= 0) {
                throw new ParameterException(
                        parseResult.commandSpec().commandLine(),
                        "the argument \"%s\" is not valid %s; set LC_ALL to an installed locale with the terminal's encoding"
                                .formatted(argument, System.getProperty("sun.jnu.encoding")));
            }
        }
        for (ParseResult result = parseResult; result.hasSubcommand(); result = result.subcommand()) {
            for (OptionSpec option : result.matchedOptions()) {
                if (!option.usageHelp()) {
                    throw new ParameterException(
                            result.commandSpec().commandLine(),
                            "%s has no effect with the command %s"
                                    .formatted(
                                            option.longestName(),
                                            result.subcommand().commandSpec().name()));
                }
            }
        }
        return new CommandLine.RunLast().execute(parseResult);
    }

    private static void addHelpOptions(CommandLine command) {
        if (command.getCommandSpec().findOption("--help") == null) {
            command.getCommandSpec()
                    .addOption(OptionSpec.builder("-h", "--help")
                            .usageHelp(true)
                            .description("Show this help.")
                            .build());
        }
        command.getCommandSpec().usageMessage().sortOptions(false).sortSynopsis(false);
        command.getSubcommands().values().forEach(Main::addHelpOptions);
    }

    private static int reportUsageError(ParameterException error, String[] arguments) {
        CommandLine command = error.getCommandLine();
        if (!command.getSubcommands().isEmpty() && !(error instanceof UnmatchedArgumentException)) {
            command.usage(command.getErr());
        }
        String helpCommand = command.getCommandSpec().qualifiedName() + " --help";
        printError(command, error.getMessage() + " (see '" + helpCommand + "')");
        return ExitCode.USAGE;
    }

    private static int reportFailure(Exception failure, CommandLine command, ParseResult parseResult) {
        Throwable cause = unwrapFailure(failure);
        if (cause instanceof LaunchException) {
            // Its further lines are the end of a node's log.
            describeFailure(cause).lines().forEach(line -> printError(command, line.replace('\t', ' ')));
        } else {
            printError(command, describeFailure(cause));
        }
        if (System.getenv("SKYLINE_DEBUG") != null) {
            failure.printStackTrace(command.getErr());
        }
        boolean isBadInput = cause instanceof IllegalArgumentException
                || cause instanceof ConfigException
                || Status.fromThrowable(cause).getCode() == Status.Code.INVALID_ARGUMENT;
        return isBadInput ? ExitCode.USAGE : ExitCode.SOFTWARE;
    }

    private static Throwable unwrapFailure(Throwable failure) {
        boolean isWrapper = failure instanceof CompletionException
                || failure instanceof ExecutionException
                || failure instanceof UncheckedIOException;
        Throwable cause = failure.getCause();
        return isWrapper && cause != null ? unwrapFailure(cause) : failure;
    }

    static String describeFailure(Throwable failure) {
        String message = failure.getMessage();
        return switch (failure) {
            case NoSuchFileException e -> e.getFile() + ": no such file or directory";
            case AccessDeniedException e -> e.getFile() + ": permission denied";
            case FileAlreadyExistsException e -> e.getFile() + ": a file with this name exists";
            case StatusRuntimeException e
            when e.getStatus().getCode() == Status.Code.UNAUTHENTICATED ->
                message + " (pass --token-file, or set SKYLINE_TOKEN)";
            case StatusRuntimeException _
            when message != null && message.contains(NO_HTTP_2_MESSAGE) ->
                message.substring(0, message.indexOf(NO_HTTP_2_MESSAGE))
                        + "the server does not speak HTTP/2, which gRPC needs; name a gateway, or let the proxy pass gRPC";
            default -> message == null ? failure.toString() : message;
        };
    }

    private static void printError(CommandLine command, String message) {
        command.getErr().println("skyline: " + Terminal.escapeText(message));
    }
}
