package com.dellwyn.skyline.server.launch;

import com.dellwyn.skyline.server.node.NodeConfig;
import com.dellwyn.skyline.server.node.NodeMain;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The command line that runs a node with this JVM's executable and class path. */
public final class NodeCommand {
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

    private static String createMarker(Path configFile) {
        return "-Dskyline.config=" + configFile.toAbsolutePath();
    }
}
