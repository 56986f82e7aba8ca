package com.dellwyn.skyline.server.launch;

import com.dellwyn.skyline.server.node.NodeConfig;
import com.dellwyn.skyline.server.node.NodeMain;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The command line that runs a node with this JVM's executable and class path. */
public final class NodeCommand {
    private static final String MARKER_PREFIX = "-Dskyline.config=";

    private NodeCommand() {}

    public static ProcessBuilder createProcessBuilder(Path configFile) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.add(createMarker(configFile));
        command.addAll(JvmOptions.createFlags(NodeConfig.load(configFile)));
        command.add(NodeMain.class.getName());
        command.add(configFile.toAbsolutePath().toString());
        ProcessBuilder builder = new ProcessBuilder(command);
        // In the environment, because ProcessHandle truncates a long command line.
        builder.environment()
                .put(
                        "CLASSPATH",
                        Pattern.compile(File.pathSeparator)
                                .splitAsStream(System.getProperty("java.class.path"))
                                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                                .collect(Collectors.joining(File.pathSeparator)));
        return builder;
    }

    /** Returns the process {@code pid} only if it runs {@code configFile}, since pids are reused. */
    static Optional<ProcessHandle> findProcess(long pid, Path configFile) {
        String marker = " " + createMarker(configFile) + " ";
        return ProcessHandle.of(pid)
                .filter(process -> process.info().commandLine().orElse("").contains(marker));
    }

    /**
     * Returns the process {@code pid} if it is a node that was started before the directory of {@code configFile} was
     * moved: its configuration is gone from the former path, or it writes to {@code logFile}. A copy has no such process.
     */
    static Optional<ProcessHandle> findMovedProcess(long pid, Path configFile, Path logFile) {
        Pattern marker = Pattern.compile(Pattern.quote(" " + MARKER_PREFIX) + "(.*?"
                + Pattern.quote(File.separator + configFile.getFileName()) + ") ");
        return ProcessHandle.of(pid).filter(process -> {
            Matcher matcher = marker.matcher(process.info().commandLine().orElse(""));
            return matcher.find() && (Files.notExists(Path.of(matcher.group(1))) || isStandardOutput(pid, logFile));
        });
    }

    private static boolean isStandardOutput(long pid, Path file) {
        try {
            return Files.isSameFile(Path.of("/proc/" + pid + "/fd/1"), file);
        } catch (IOException e) {
            return false;
        }
    }

    private static String createMarker(Path configFile) {
        return MARKER_PREFIX + configFile.toAbsolutePath();
    }
}
