package com.dellwyn.skyline.server.launch;

import com.dellwyn.skyline.server.node.NodeConfig;
import com.dellwyn.skyline.server.security.Credentials;
import com.dellwyn.skyline.server.transport.HostPort;
import java.io.File;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** Starts, probes and stops node processes. */
final class NodeLauncher {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final Duration PORT_RELEASE_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration EXEC_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration READY_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(48);
    private static final int PROBE_TIMEOUT_MS = 2000;
    private static final int LOG_TAIL_LINE_COUNT = 15;

    private NodeLauncher() {}

    /** Waits briefly, because a process that was just killed still holds its ports. */
    static void checkPortsFree(NodeConfig config) {
        for (String address : List.of(
                config.getSettings().getPublicAddress(), config.getSettings().getPeerAddress())) {
            if (!waitUntil(() -> LoopbackPorts.isFree(address), PORT_RELEASE_TIMEOUT)) {
                throw new LaunchException("Node %d cannot start: port %d is in use by another program"
                        .formatted(config.getNodeId(), HostPort.parse(address).port()));
            }
        }
    }

    /** Starts a process that outlives this one and ignores its terminal, and returns its pid. */
    static long spawnProcess(NodeProcess node) {
        ProcessBuilder builder = NodeCommand.createProcessBuilder(node.configFile())
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(node.logFile().toFile()));
        Path java = Path.of(builder.command().getFirst());
        builder.command()
                .addFirst(Stream.of("/usr/bin/setsid", "/bin/setsid")
                        .filter(file -> Files.isExecutable(Path.of(file)))
                        .findFirst()
                        .orElse("nohup"));
        try {
            Process process = builder.start();
            // The command line is briefly unreadable while the wrapper replaces itself with the JVM.
            waitUntil(
                    () -> !process.isAlive()
                            || (process.info().command().orElse("").endsWith("/" + java.getFileName())
                                    && NodeCommand.findProcess(process.pid(), node.configFile())
                                            .isPresent()),
                    EXEC_TIMEOUT);
            return process.pid();
        } catch (IOException e) {
            throw new LaunchException("Cannot start node %d: %s".formatted(node.id(), e.getMessage()), e);
        }
    }

    static void waitUntilReady(List<NodeProcess> nodes) {
        for (NodeProcess node : nodes) {
            SSLSocketFactory sockets = createSocketFactory(node);
            BooleanSupplier isNodeReady = () -> {
                nodes.forEach(NodeLauncher::checkRunning);
                return isReady(node, sockets);
            };
            if (!waitUntil(isNodeReady, READY_TIMEOUT)) {
                throw createFailure(node, "was not ready after " + READY_TIMEOUT.toSeconds() + " s");
            }
        }
    }

    /** See {@link OperatorSession#repeatAttempt}. Throws at the timeout, or if one of {@code nodes} exits. */
    static void repeatWhileRunning(List<NodeProcess> nodes, Supplier<Optional<String>> attempt) {
        Supplier<Optional<String>> checkedAttempt = () -> {
            nodes.forEach(NodeLauncher::checkRunning);
            return attempt.get();
        };
        OperatorSession.repeatAttempt(checkedAttempt, READY_TIMEOUT).ifPresent(reason -> {
            throw new LaunchException(
                    "The cluster was not created after %d s. %s".formatted(READY_TIMEOUT.toSeconds(), reason));
        });
    }

    /** Sends SIGTERM, and SIGKILL to the nodes that are still running after a timeout. */
    static void stopProcesses(List<NodeProcess> nodes) {
        BooleanSupplier areStopped = () -> nodes.stream().noneMatch(NodeProcess::isRunning);
        List<ProcessHandle> processes =
                nodes.stream().flatMap(node -> node.findProcess().stream()).toList();
        processes.forEach(ProcessHandle::destroy);
        if (!waitUntil(areStopped, STOP_TIMEOUT)) {
            processes.forEach(ProcessHandle::destroyForcibly);
        }
        if (!waitUntil(areStopped, STOP_TIMEOUT)) {
            throw new LaunchException("The processes %s did not end after SIGKILL".formatted(processes));
        }
        // The command line disappears slightly before the kernel has closed the process's files.
        waitUntil(() -> processes.stream().noneMatch(ProcessHandle::isAlive), Duration.ofSeconds(1));
    }

    private static void checkRunning(NodeProcess node) {
        if (!node.isRunning()) {
            throw createFailure(node, "exited during its start");
        }
    }

    /** Returns sockets that trust the node's own authority, or null if the node serves plain text. */
    private static @Nullable SSLSocketFactory createSocketFactory(NodeProcess node) {
        Path securityDirectory = node.loadConfig().getSecurityDirectory().orElse(null);
        if (securityDirectory == null) {
            return null;
        }
        try {
            return Credentials.createClientContext(
                            Credentials.getNodeTlsFiles(securityDirectory).authorityCertificate())
                    .getSocketFactory();
        } catch (IOException e) {
            throw new LaunchException("Cannot probe node %d: %s".formatted(node.id(), e.getMessage()), e);
        }
    }

    private static boolean isReady(NodeProcess node, @Nullable SSLSocketFactory sockets) {
        try {
            HttpURLConnection connection = (HttpURLConnection)
                    URI.create(node.url() + "/readyz").toURL().openConnection(Proxy.NO_PROXY);
            if (sockets != null && connection instanceof HttpsURLConnection secureConnection) {
                secureConnection.setSSLSocketFactory(sockets);
            }
            connection.setConnectTimeout(PROBE_TIMEOUT_MS);
            connection.setReadTimeout(PROBE_TIMEOUT_MS);
            try {
                return connection.getResponseCode() == HttpURLConnection.HTTP_OK;
            } finally {
                connection.disconnect();
            }
        } catch (IOException e) {
            if (e.getCause() instanceof CertificateException) {
                throw new LaunchException(
                        "The certificate of node %d is not valid for %s: %s"
                                .formatted(node.id(), node.url(), e.getMessage()),
                        e);
            }
            return false;
        }
    }

    private static LaunchException createFailure(NodeProcess node, String problem) {
        String message = "Node %d %s. Its log is %s".formatted(node.id(), problem, node.logFile());
        try {
            List<String> lines = new String(Files.readAllBytes(node.logFile()), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> !line.contains(" INFO ") && !line.startsWith("\t"))
                    .toList();
            List<String> tail = lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size());
            return new LaunchException(message + ":\n" + String.join("\n", tail));
        } catch (IOException e) {
            return new LaunchException(message, e);
        }
    }

    static boolean waitUntil(BooleanSupplier condition, Duration timeout) {
        long startNs = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - startNs > timeout.toNanos()) {
                return false;
            }
            try {
                Thread.sleep(POLL_INTERVAL);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new LaunchException("Interrupted while waiting for a node", e);
            }
        }
        return true;
    }
}
