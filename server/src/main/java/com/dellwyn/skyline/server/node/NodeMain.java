package com.dellwyn.skyline.server.node;

import com.dellwyn.skyline.server.control.view.ClusterMismatchException;
import com.dellwyn.skyline.server.jvm.CpuFeatures;
import com.dellwyn.skyline.server.proto.NodeSettings;
import com.dellwyn.skyline.server.runtime.TaskGuard;
import com.dellwyn.skyline.server.transport.NameResolution;
import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletionException;

/** The entry point of a node process. SIGTERM shuts the node down cleanly. */
public final class NodeMain {
    private static final String INSECURE_FLAG = "--insecure";
    private static final String USAGE = "The arguments are: CONFIG_FILE [%s]".formatted(INSECURE_FLAG);

    private NodeMain() {}

    /** Does not return. */
    public static void main(String[] arguments) {
        NodeLog.configureProcess();
        TaskGuard.logUncaughtFailures();
        NameResolution.configureProcess();
        try {
            runNode(List.of(arguments));
        } catch (IOException | RuntimeException | Error e) {
            exitWithError(e instanceof CompletionException && e.getCause() != null ? e.getCause() : e);
        }
    }

    private static void runNode(List<String> arguments) throws IOException {
        if (arguments.isEmpty()) {
            throw new ConfigException(USAGE);
        }
        Path configFile = Path.of(arguments.getFirst()).toAbsolutePath();
        NodeSettings.Builder settings = NodeConfig.readSettings(configFile).toBuilder();
        for (String flag : arguments.subList(1, arguments.size())) {
            if (flag.equals(INSECURE_FLAG)) {
                settings.setInsecure(true);
            } else {
                throw new ConfigException("'%s' is not a valid argument. %s".formatted(flag, USAGE));
            }
        }
        Node node = new Node(new NodeConfig(settings.build(), configFile.resolveSibling(".")));
        Runnable shutdown = () -> {
            TaskGuard.runLogged(node::close);
            NodeLog.stopLogging();
        };
        Runtime.getRuntime().addShutdownHook(new Thread(shutdown, "shutdown"));
        Signals.installHandlers();
        CpuFeatures.warnIfSlow();
        node.run();
    }

    private static void exitWithError(Throwable error) {
        switch (error) {
            case ClusterMismatchException _ -> {
                NodeLog.printError(error.getMessage());
                // A clean shutdown would acknowledge further updates while it moves the clients away.
                Runtime.getRuntime().halt(ConfigException.EXIT_CODE);
            }
            case ConfigException _ -> {
                NodeLog.printError(error.getMessage());
                System.exit(ConfigException.EXIT_CODE);
            }
            case IOException _, UncheckedIOException _ ->
                NodeLog.printError("The node cannot run: " + error
                        + (error.getCause() == null
                                ? ""
                                : ": " + error.getCause().getMessage()));
            default -> NodeLog.printError("The node cannot go on: " + Throwables.getStackTraceAsString(error));
        }
        System.exit(1);
    }
}
