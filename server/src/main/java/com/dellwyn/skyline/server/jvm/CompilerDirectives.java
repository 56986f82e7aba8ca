package com.dellwyn.skyline.server.jvm;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.management.JMException;
import javax.management.ObjectName;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reserves the optimizing compiler for the engine on a node with few cores. Optimizing the network libraries takes
 * about a minute of CPU time, during which they run with slow profiling code and the engine's vector code waits its
 * turn.
 *
 * <p>This shortens a cold start severalfold, but the rest of the node stays at the quick compiler's speed. So it is off
 * on larger nodes. {@code -Dskyline.optimizeEngineOnly=true} turns it on where start-up matters more than throughput.
 * See journal/overload-and-cold-start.md and journal/restarts.md.
 */
public final class CompilerDirectives {
    private static final Logger LOG = LoggerFactory.getLogger(CompilerDirectives.class);
    private static final String PROPERTY = "skyline.optimizeEngineOnly";
    private static final String ENABLING_FLAG = "-D" + PROPERTY + "=true";

    private static final String DIRECTIVES = """
            [{match: ["com/dellwyn/skyline/engine/*.*", "jdk/incubator/vector/*.*", "jdk/internal/vm/vector/*.*"],
              c2: {Exclude: false}},
             {match: "*.*", c2: {Exclude: true}}]
            """;

    private CompilerDirectives() {}

    /** Returns the JVM flags for a node that has {@code extraFlags} from its user. */
    public static List<String> createFlags(int coreCount, int nodesPerMachine, List<String> extraFlags) {
        // Nodes that share a machine also start together, and usually share it with their clients.
        boolean hasFewCores = coreCount <= (nodesPerMachine == 1 ? 1 : 2 * nodesPerMachine);
        boolean isEnabled =
                extraFlags.contains(ENABLING_FLAG) || (hasFewCores && !extraFlags.contains("-D" + PROPERTY + "=false"));
        return isEnabled ? List.of(ENABLING_FLAG) : List.of();
    }

    public static boolean isEnabled() {
        return Boolean.getBoolean(PROPERTY);
    }

    public static void applyIfEnabled(Path dataDirectory) {
        if (isEnabled()) {
            try {
                addDirectives(dataDirectory.resolve("compiler-directives.json"));
                LOG.info("Only the engine is compiled with full optimization, for a faster start");
            } catch (IOException | JMException e) {
                LOG.warn("Cannot add the compiler directives, so the start is slower: {}", e.toString());
            }
        }
    }

    /** Methods that have become hot by now keep their quick compilation. */
    public static void removeDirectives() {
        try {
            runCommand("compilerDirectivesClear");
            LOG.info("This node has one role in a large cluster, so all code is compiled with full optimization");
        } catch (JMException e) {
            LOG.warn("Cannot remove the compiler directives, so the peak throughput is lower: {}", e.toString());
        }
    }

    private static void runCommand(String command, String... arguments) throws JMException {
        boolean hasArguments = arguments.length > 0;
        ManagementFactory.getPlatformMBeanServer()
                .invoke(
                        new ObjectName("com.sun.management:type=DiagnosticCommand"),
                        command,
                        hasArguments ? new Object[] {arguments} : new Object[0],
                        hasArguments ? new String[] {String[].class.getName()} : new String[0]);
    }

    private static void addDirectives(Path file) throws IOException, JMException {
        try {
            Files.writeString(file, DIRECTIVES);
            runCommand("compilerDirectivesAdd", '"' + file.toString() + '"');
        } finally {
            Files.deleteIfExists(file);
        }
    }
}
