package com.dellwyn.skyline.cli;

import com.dellwyn.skyline.server.launch.LocalCluster;
import com.dellwyn.skyline.server.launch.NodeProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.file.PathUtils;

/** A local cluster in a temporary directory. Its nodes and files go away with this process, however it ends. */
final class TemporaryCluster implements AutoCloseable {
    // SIGKILL runs no shutdown hook, but it closes the pipe that this script reads.
    private static final String WATCHDOG_SCRIPT =
            "read -r _; \"$1\" -cp \"$2\" \"$3\" cluster stop --data-dir \"$4\"; rm -rf \"$4\"";

    private final Path directory;
    private final LocalCluster cluster;
    private final Process watchdog;
    private volatile boolean closed;

    TemporaryCluster(int nodeCount, int partitionCount, int basePort) throws IOException {
        directory = Files.createTempDirectory("skyline-demo-");
        try {
            cluster = LocalCluster.create(new LocalCluster.Options(directory, nodeCount, partitionCount, basePort));
        } catch (RuntimeException e) {
            PathUtils.deleteDirectory(directory);
            throw e;
        }
        watchdog = startWatchdog(directory);
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    }

    /** Returns the gateways' URLs when the nodes serve. */
    List<String> startNodes() {
        synchronized (this) {
            if (closed) {
                throw new IllegalStateException("the cluster is closed");
            }
            cluster.getNodes().forEach(node -> cluster.spawnNode(node.id()));
        }
        cluster.startStoppedNodes();
        return cluster.getNodes().stream().map(NodeProcess::url).toList();
    }

    boolean isClosed() {
        return closed;
    }

    @Override
    public synchronized void close() {
        if (closed) {
            return;
        }
        closed = true;
        // The data is discarded, so a clean shutdown would only take longer.
        cluster.getNodes().forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroyForcibly));
        cluster.stop();
        try {
            PathUtils.deleteDirectory(directory);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        watchdog.toHandle().destroyForcibly();
    }

    private static Process startWatchdog(Path directory) throws IOException {
        return new ProcessBuilder(
                        "sh",
                        "-c",
                        // A session of its own, where setsid exists, outlives a signal to this process group.
                        "exec $(command -v setsid) sh -c \"$0\" watchdog \"$@\"",
                        WATCHDOG_SCRIPT,
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        System.getProperty("java.class.path"),
                        Main.class.getName(),
                        directory.toString())
                .redirectOutput(Redirect.DISCARD)
                .redirectError(Redirect.DISCARD)
                .start();
    }
}
