package com.dellwyn.skyline.bench.replication;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** One process of the benchmark. It answers each {@link Step} on its standard input with one line. */
final class BenchmarkNode implements Callable<Integer> {
    static final String REPLY_PREFIX = "reply ";

    enum Step {
        /** Hands groups to their preferred nodes, and replies with the number that this node leads rightly. */
        BALANCE,
        START_LOAD,
        /** Replies with the latency histogram since the previous time. */
        TAKE_LATENCIES,
        /** Pauses the load, and replies with the acknowledged, failed and applied counts and a checksum. */
        VERIFY,
        RESUME_LOAD,
        /** Starts the clock for {@link #GET_FAILOVER}. */
        MARK_FAILURE,
        /** Replies with each group that has had an acknowledgement since the mark, and the milliseconds until then. */
        GET_FAILOVER
    }

    @Mixin
    private LoadOptions options = new LoadOptions();

    @Option(names = "--node")
    private int nodeId;

    @Option(names = "--directory")
    private Path directory = Path.of("");

    @Option(names = "--ports", split = ",")
    private List<Integer> ports = new ArrayList<>();

    private final List<LogDigest> digests = new ArrayList<>();
    private long markNanos;

    public static void main(String[] arguments) {
        Runtime.getRuntime()
                .halt(new CommandLine(new BenchmarkNode())
                        .setCaseInsensitiveEnumValuesAllowed(true)
                        .execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        Stream.generate(LogDigest::new).limit(options.groupCount).forEach(digests::add);
        ReplicatedLogs logs = switch (options.library) {
            case RAFT_HOST -> new RaftHostLogs(nodeId, directory, ports, digests);
            case RATIS -> new RatisLogs(nodeId, directory, ports, digests);
        };
        EntryLoad load = new EntryLoad(logs, options);
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        for (String line = input.readLine(); line != null; line = input.readLine()) {
            System.out.println(REPLY_PREFIX + runStep(Step.valueOf(line), logs, load));
        }
        return 0;
    }

    private String runStep(Step step, ReplicatedLogs logs, EntryLoad load) throws InterruptedException {
        switch (step) {
            case BALANCE -> {
                return Integer.toString(balanceLeaders(logs));
            }
            case START_LOAD -> {
                // The nodes of a real cluster do not tick together.
                Thread.sleep((long) nodeId * options.batchIntervalMs / ports.size());
                Thread.ofPlatform().name("load").start(load::run);
            }
            case TAKE_LATENCIES -> {
                Histogram latencies = load.takeLatenciesMicros();
                ByteBuffer encoded = ByteBuffer.allocate(latencies.getNeededByteBufferCapacity());
                int length = latencies.encodeIntoCompressedByteBuffer(encoded);
                return Base64.getEncoder().encodeToString(Arrays.copyOf(encoded.array(), length));
            }
            case VERIFY -> {
                load.setPaused(true);
                Thread.sleep(Duration.ofSeconds(2));
                long appliedCount =
                        digests.stream().mapToLong(LogDigest::getEntryCount).sum();
                long checksum =
                        digests.stream().mapToLong(LogDigest::getChecksum).sum();
                return load.getAcknowledgedCount() + " " + load.getFailedCount() + " " + appliedCount + " " + checksum;
            }
            case RESUME_LOAD -> load.setPaused(false);
            case MARK_FAILURE -> {
                markNanos = System.nanoTime();
                load.getFirstAcknowledgementNanos().clear();
            }
            case GET_FAILOVER -> {
                return load.getFirstAcknowledgementNanos().entrySet().stream()
                        .map(entry ->
                                entry.getKey() + "=" + TimeUnit.NANOSECONDS.toMillis(entry.getValue() - markNanos))
                        .collect(Collectors.joining(" "));
            }
        }
        return "";
    }

    private int balanceLeaders(ReplicatedLogs logs) {
        int preferredCount = 0;
        for (int group = 0; group < options.groupCount; group++) {
            int preferredNodeId = group % ports.size();
            if (logs.isLeader(group) && preferredNodeId == nodeId) {
                preferredCount++;
            } else if (logs.isLeader(group)) {
                var unused = logs.transferLeadership(group, preferredNodeId);
            }
        }
        return preferredCount;
    }
}
