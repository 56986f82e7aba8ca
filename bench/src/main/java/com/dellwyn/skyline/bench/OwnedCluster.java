package com.dellwyn.skyline.bench;

import com.dellwyn.skyline.bench.transport.Endpoints;
import com.dellwyn.skyline.server.cluster.AtomicFiles;
import com.dellwyn.skyline.server.launch.LocalCluster;
import com.dellwyn.skyline.server.launch.NodeProcess;
import com.dellwyn.skyline.server.node.NodeConfig;
import com.dellwyn.skyline.server.security.Credentials;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A local cluster whose nodes end with this process, however it ends. Edits of their settings, such as the addresses of
 * fault proxies, end with it too.
 */
public final class OwnedCluster implements AutoCloseable {
    /**
     * SIGKILL runs no shutdown hook, but it closes the pipe that this script reads. A session of its own, where setsid
     * exists, outlives a signal to this process group.
     */
    private static final String WATCHDOG_SCRIPT = "exec $(command -v setsid) sh -c 'read -r _; exec \"$@\"' sh \"$@\"";

    private final Path directory;
    private final boolean isTemporary;
    private final LocalCluster cluster;
    private final Process watchdog;
    private volatile boolean isClosed;

    /** Configures the nodes. A null {@code dataDirectory} selects a temporary one, which is deleted at the end. */
    public OwnedCluster(@Nullable Path dataDirectory, int nodeCount, int partitionCount, int basePort)
            throws IOException {
        isTemporary = dataDirectory == null;
        directory = dataDirectory == null ? Files.createTempDirectory("skyline-") : dataDirectory;
        try {
            cluster = LocalCluster.create(new LocalCluster.Options(directory, nodeCount, partitionCount, basePort));
        } catch (RuntimeException e) {
            if (isTemporary) {
                deleteDirectory(directory);
            }
            throw e;
        }
        if (cluster.getNodes().stream().anyMatch(NodeProcess::isRunning)) {
            throw new IllegalArgumentException(
                    "the cluster in %s is running; stop it, or connect with --url".formatted(directory));
        }
        // Backups remain if the machine went down during an earlier run.
        restoreSettings(cluster);
        for (NodeProcess node : cluster.getNodes()) {
            AtomicFiles.replaceContent(getBackupFile(node), Files.readAllBytes(node.configFile()));
        }
        watchdog = startWatchdog();
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    }

    /** The watchdog's entry point. The arguments are the directory, and whether it is temporary. */
    public static void main(String[] arguments) {
        stopNodes(Path.of(arguments[0]), Boolean.parseBoolean(arguments[1]));
    }

    /** Returns the gateways' URLs when the nodes serve. */
    public List<String> startNodes() {
        synchronized (this) {
            if (isClosed) {
                throw new IllegalStateException("the cluster is closed");
            }
            cluster.getNodes().forEach(node -> cluster.spawnNode(node.id()));
        }
        cluster.startStoppedNodes();
        return cluster.getNodes().stream().map(NodeProcess::url).toList();
    }

    /** Starts the nodes with TLS and tokens, and returns their gateways with a token that allows writes. */
    public Endpoints startSecureNodes() throws IOException {
        Path securityDirectory = directory.toAbsolutePath().resolve("security");
        if (!Files.exists(securityDirectory)) {
            Credentials.create(securityDirectory, List.of());
        }
        for (NodeProcess node : cluster.getNodes()) {
            cluster.updateSettings(node.id(), settings -> settings.setSecurityDir(securityDirectory.toString()));
        }
        return new Endpoints(
                startNodes(),
                securityDirectory.resolve("ca.pem"),
                Files.readString(securityDirectory.resolve("write.token")).strip());
    }

    public LocalCluster getCluster() {
        return cluster;
    }

    public boolean isClosed() {
        return isClosed;
    }

    @Override
    public synchronized void close() {
        if (!isClosed) {
            isClosed = true;
            stopNodes(directory, isTemporary);
            watchdog.toHandle().destroyForcibly();
        }
    }

    private static void stopNodes(Path directory, boolean isTemporary) {
        LocalCluster cluster = LocalCluster.open(directory);
        if (isTemporary) {
            // The data is discarded, so a clean shutdown would only take longer.
            cluster.getNodes().forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroyForcibly));
        }
        cluster.stop();
        if (isTemporary) {
            deleteDirectory(directory);
        } else {
            restoreSettings(cluster);
        }
    }

    private static void restoreSettings(LocalCluster cluster) {
        for (NodeProcess node : cluster.getNodes()) {
            Path backupFile = getBackupFile(node);
            if (Files.exists(backupFile)) {
                cluster.updateSettings(
                        node.id(), settings -> settings.clear().mergeFrom(NodeConfig.readSettings(backupFile)));
                try {
                    Files.delete(backupFile);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
        }
    }

    private static Path getBackupFile(NodeProcess node) {
        return Path.of(node.configFile() + ".backup");
    }

    private static void deleteDirectory(Path directory) {
        try {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Process startWatchdog() throws IOException {
        return new ProcessBuilder(
                        "sh",
                        "-c",
                        WATCHDOG_SCRIPT,
                        "watchdog",
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        OwnedCluster.class.getName(),
                        directory.toString(),
                        Boolean.toString(isTemporary))
                .redirectOutput(Redirect.DISCARD)
                .redirectError(Redirect.DISCARD)
                .start();
    }
}
