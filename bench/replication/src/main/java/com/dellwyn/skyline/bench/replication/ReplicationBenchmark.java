package com.dellwyn.skyline.bench.replication;

import com.dellwyn.skyline.bench.replication.BenchmarkNode.Step;
import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Runs a log load on three processes, checks that they applied the same entries, then kills one. */
@Command(
        name = "bench/replication/run",
        mixinStandardHelpOptions = true,
        description = "Measures the CPU, commit latency and failover time of a Raft library.")
public final class ReplicationBenchmark implements Callable<Integer> {
    private static final int NODE_COUNT = 3;
    private static final int MAX_BALANCE_ROUNDS = 60;
    private static final Splitter FIELDS = Splitter.on(' ').omitEmptyStrings();

    @Mixin
    private LoadOptions options = new LoadOptions();

    private final List<String> arguments;
    private final List<Process> nodes = new ArrayList<>();

    private ReplicationBenchmark(List<String> arguments) {
        this.arguments = arguments;
    }

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new ReplicationBenchmark(List.of(arguments)))
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException, DataFormatException {
        Path directory = Files.createTempDirectory("replication-bench");
        try {
            startNodes(directory);
            balanceLeaders();
            measureLoad();
            verifyReplicas();
            measureFailover();
            return 0;
        } finally {
            for (Process node : nodes) {
                node.destroyForcibly().waitFor();
            }
            MoreFiles.deleteRecursively(directory);
        }
    }

    private void startNodes(Path directory) throws IOException {
        Set<String> ports = new LinkedHashSet<>();
        while (ports.size() < NODE_COUNT) {
            try (ServerSocket socket = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
                ports.add(Integer.toString(socket.getLocalPort()));
            }
        }
        for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
            List<String> command = new ArrayList<>(List.of(
                    Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                    "-Xmx2g",
                    "-XX:+UseZGC",
                    "--enable-native-access=ALL-UNNAMED",
                    "--sun-misc-unsafe-memory-access=allow",
                    "-cp",
                    System.getProperty("java.class.path"),
                    BenchmarkNode.class.getName(),
                    "--node=" + nodeId,
                    "--directory=" + directory.resolve("node-" + nodeId),
                    "--ports=" + String.join(",", ports)));
            command.addAll(arguments);
            nodes.add(new ProcessBuilder(command)
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start());
        }
    }

    private void balanceLeaders() throws IOException, InterruptedException {
        for (int round = 0;
                runStep(Step.BALANCE).stream().mapToInt(Integer::parseInt).sum() < options.groupCount;
                round++) {
            if (round == MAX_BALANCE_ROUNDS) {
                throw new IllegalStateException("leaders are not balanced after " + round + " rounds");
            }
            Thread.sleep(500);
        }
    }

    private void measureLoad() throws IOException, InterruptedException, DataFormatException {
        runStep(Step.START_LOAD);
        Thread.sleep(Duration.ofSeconds(options.warmupSeconds));
        runStep(Step.TAKE_LATENCIES);
        long startCpuNanos = getCpuNanos();
        long startNanos = System.nanoTime();
        Thread.sleep(Duration.ofSeconds(options.measuredSeconds));
        double elapsedNanos = (double) (System.nanoTime() - startNanos);
        double cores = (double) (getCpuNanos() - startCpuNanos) / elapsedNanos;
        Histogram latencies = new Histogram(3);
        for (String reply : runStep(Step.TAKE_LATENCIES)) {
            latencies.add(Histogram.decodeFromCompressedByteBuffer(
                    ByteBuffer.wrap(Base64.getDecoder().decode(reply)), 0));
        }
        System.out.printf(
                Locale.ROOT,
                "%s: %.0f entries/s, %.2f cores, commit p50 %.1f ms, p99 %.1f ms, max %.1f ms%n",
                options.library,
                latencies.getTotalCount() * 1e9 / elapsedNanos,
                cores,
                latencies.getValueAtPercentile(50) / 1e3,
                latencies.getValueAtPercentile(99) / 1e3,
                latencies.getMaxValue() / 1e3);
    }

    private void verifyReplicas() throws IOException {
        List<List<Long>> replies = runStep(Step.VERIFY).stream()
                .map(reply -> FIELDS.splitToStream(reply).map(Long::valueOf).toList())
                .toList();
        long acknowledgedCount =
                replies.stream().mapToLong(reply -> reply.get(0)).sum();
        long failedCount = replies.stream().mapToLong(reply -> reply.get(1)).sum();
        long appliedCount = replies.getFirst().get(2);
        if (replies.stream().map(reply -> reply.subList(2, 4)).distinct().count() != 1
                || appliedCount < acknowledgedCount) {
            throw new IllegalStateException(
                    "replicas differ; acknowledged, failed, applied, checksum by node: " + replies);
        }
        System.out.println("replicas agree: " + acknowledgedCount + " acknowledged, " + failedCount + " failed, "
                + appliedCount + " applied");
    }

    private void measureFailover() throws IOException, InterruptedException {
        runStep(Step.RESUME_LOAD);
        Thread.sleep(Duration.ofSeconds(1));
        nodes.removeFirst().destroyForcibly();
        runStep(Step.MARK_FAILURE);
        Thread.sleep(Duration.ofSeconds(4));
        Map<String, Long> delaysMs = new HashMap<>();
        for (String reply : runStep(Step.GET_FAILOVER)) {
            FIELDS.withKeyValueSeparator('=')
                    .split(reply)
                    .forEach((group, delayMs) -> delaysMs.merge(group, Long.valueOf(delayMs), Math::min));
        }
        System.out.println(
                "after a kill: " + delaysMs.size() + " of " + options.groupCount + " groups commit, the last after "
                        + delaysMs.values().stream().max(Long::compare).orElse(0L) + " ms");
    }

    private long getCpuNanos() {
        return nodes.stream()
                .mapToLong(node -> node.info().totalCpuDuration().orElseThrow().toNanos())
                .sum();
    }

    private List<String> runStep(Step step) throws IOException {
        for (Process node : nodes) {
            node.outputWriter(StandardCharsets.UTF_8)
                    .append(step.name())
                    .append('\n')
                    .flush();
        }
        List<String> replies = new ArrayList<>();
        for (Process node : nodes) {
            BufferedReader output = node.inputReader(StandardCharsets.UTF_8);
            String reply = output.lines()
                    .filter(line -> line.startsWith(BenchmarkNode.REPLY_PREFIX))
                    .findFirst()
                    .orElseThrow(() -> new IOException("a node exited during step " + step));
            replies.add(reply.substring(BenchmarkNode.REPLY_PREFIX.length()));
        }
        return replies;
    }
}
