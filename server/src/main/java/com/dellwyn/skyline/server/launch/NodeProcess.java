package com.dellwyn.skyline.server.launch;

import com.dellwyn.skyline.server.node.NodeConfig;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** A node of a {@link LocalCluster}. {@code pid} is that of its latest start, or 0 before the first. */
public record NodeProcess(
        int id, long pid, List<String> roles, String url, Path dataDirectory, Path configFile, Path logFile) {

    /** Returns the node's process, or empty if it has ended. Another program with the same pid is never returned. */
    public Optional<ProcessHandle> findProcess() {
        return pid == 0
                ? Optional.empty()
                : NodeCommand.findProcess(pid, configFile)
                        .or(() -> NodeCommand.findMovedProcess(pid, configFile, logFile));
    }

    /** Returns whether the process still uses the former path of its directory. */
    boolean isRunningAtFormerPath() {
        return NodeCommand.findProcess(pid, configFile).isEmpty() && isRunning();
    }

    public boolean isRunning() {
        return findProcess().isPresent();
    }

    public NodeConfig loadConfig() {
        return NodeConfig.load(configFile);
    }
}
