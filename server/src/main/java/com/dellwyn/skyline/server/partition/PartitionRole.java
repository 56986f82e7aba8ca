package com.dellwyn.skyline.server.partition;

import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.memory.HeapLedger;
import com.dellwyn.skyline.server.model.LabelSamples;
import com.dellwyn.skyline.server.partition.clock.ClockMonitor;
import com.dellwyn.skyline.server.partition.clock.PeerClocks;
import com.dellwyn.skyline.server.partition.export.ExportCaptures;
import com.dellwyn.skyline.server.partition.feed.ChangeFeed;
import com.dellwyn.skyline.server.partition.feed.FeedFiles;
import com.dellwyn.skyline.server.partition.handoff.OwnershipRepair;
import com.dellwyn.skyline.server.partition.handoff.RowLifetimes;
import com.dellwyn.skyline.server.partition.state.PartitionState;
import com.dellwyn.skyline.server.partition.state.Snapshots;
import com.dellwyn.skyline.server.proto.ClockReport;
import com.dellwyn.skyline.server.proto.PartitionLoad;
import com.dellwyn.skyline.server.proto.ReplicaMemory;
import com.dellwyn.skyline.server.replication.Incarnations;
import com.dellwyn.skyline.server.replication.Replica;
import com.dellwyn.skyline.server.replication.ReplicaHost;
import com.dellwyn.skyline.server.router.Peers;
import com.dellwyn.skyline.server.runtime.EpochClock;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.runtime.TaskGuard;
import com.dellwyn.skyline.server.runtime.Tasks;
import com.dellwyn.skyline.server.runtime.TickSchedule.Tick;
import com.dellwyn.skyline.server.transport.PeerChannels;
import io.grpc.BindableService;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The partitions of one node. Close the {@link ReplicaHost} first, so that the feeds have every applied entry. */
public final class PartitionRole implements AutoCloseable {

    private static final Duration EXPORT_CHECK_INTERVAL = Duration.ofSeconds(10);
    private static final Duration LOAD_TIMEOUT = Duration.ofMillis(200);
    private static final int SAMPLE_COUNT = 64;

    /** While a fleet is being loaded, control draws its maps from a single report. */
    private static final int GROWING_SAMPLE_COUNT = 384;

    private static final double MIN_GROWTH_FACTOR = 1.1;

    /** The entries that wait for the change feeds of all partitions take at most this part of the heap. */
    private static final int FEED_QUEUE_HEAP_DIVISOR = 32;

    private final NodeRuntime runtime;
    private final Path feedDirectory;
    private final ReplicaHost host;
    private final HeapLedger ledger;
    private final HostedPartition.Environment environment;
    private final Map<Integer, HostedPartition> partitions = new ConcurrentHashMap<>();
    private final Map<Integer, Integer> reportedTruckCounts = new ConcurrentHashMap<>();
    private final ScheduledExecutorService proposalExecutor;
    private final ProposalBatcher batcher;
    private final FeedMaintenance feeds;
    private final PartitionService service;
    private final ClockMonitor clockMonitor;
    private volatile long reservedByteCount;

    public PartitionRole(
            int nodeId,
            Path dataDirectory,
            ReplicaHost host,
            PeerChannels channels,
            Supplier<ClusterView> views,
            PartitionObserver observer,
            RowLifetimes lifetimes,
            HeapLedger ledger,
            MeterRegistry registry,
            NodeRuntime runtime) {
        this.runtime = runtime;
        this.feedDirectory = dataDirectory.resolve("feed");
        this.host = host;
        this.ledger = ledger;
        Peers peers = new Peers(channels, runtime);
        RemoteLeaders remotes = new RemoteLeaders(nodeId, peers, views);
        feeds = new FeedMaintenance(nodeId, partitions.values(), peers, views);
        proposalExecutor = runtime.createScheduler("proposal-batcher");
        clockMonitor = new ClockMonitor(registry);
        environment = new HostedPartition.Environment(
                observer,
                remotes,
                feeds,
                views,
                new PeerClocks(
                        nodeId,
                        peers::readWallTime,
                        runtime::getMonotonicMs,
                        () -> runtime.getWallTime().toEpochMilli()),
                lifetimes,
                OwnershipRepair.createPermits(runtime.getMaxHeapBytes()),
                registry,
                runtime);
        ExportCaptures exports = new ExportCaptures(runtime, dataDirectory, host.getDisk(), runtime.getMaxHeapBytes());
        ledger.addTransientUsage(exports::getSampledBytes);
        batcher = new ProposalBatcher(proposalExecutor, runtime, ledger, registry);
        service = new PartitionService(partitions, exports, remotes, batcher, host.getExecutor(), runtime);
        // On the proposals' thread, so that an epoch closes after the proposals of its last tick however late both are.
        TaskGuard.repeatWhile(
                proposalExecutor,
                () -> runtime.getTickSchedule().getEpochTick().computeDelayNanos(runtime),
                () -> true,
                this::closeEpoch);
        TaskGuard.repeatTask(proposalExecutor, EXPORT_CHECK_INTERVAL, () -> {
            exports.removeExpiredExports();
            partitions.values().forEach(HostedPartition::releaseIdleScan);
        });
        TaskGuard.repeatTask(proposalExecutor, AgeMeter.SAMPLE_INTERVAL, () -> {
            partitions.values().forEach(HostedPartition::sampleAge);
            sampleMemory();
            clockMonitor.recordComparisons(partitions.values().stream()
                    .map(HostedPartition::checkClock)
                    .toList());
        });
    }

    public List<BindableService> getServices() {
        return List.of(service);
    }

    /** Starts the local replica of {@code partition}, or returns the one that is running. */
    public synchronized Replica<?> openPartition(int partition, List<Integer> initialNodeIds) {
        HostedPartition hosted = partitions.get(partition);
        if (hosted == null) {
            try {
                ChangeFeed feed = new ChangeFeed(
                        getFeedFiles(partition),
                        runtime::getMonotonicNs,
                        host.getDisk(),
                        environment.lifetimes().feedRetention());
                hosted = new HostedPartition(partition, feed, environment);
            } catch (IOException exception) {
                throw new UncheckedIOException("cannot open the change feed of partition " + partition, exception);
            }
            hosted.openReplica(host, initialNodeIds);
            partitions.put(partition, hosted);
        }
        return hosted.getReplica();
    }

    /** Throws unless a new replica of {@code partition}, which has none here, could write its change feed. */
    public synchronized void checkFeedWritable(int partition) throws IOException {
        getFeedFiles(partition).checkWritable(host.getDisk());
    }

    /** Stops a replica that has left its group, and deletes its state and its change feed. */
    public synchronized void deletePartition(int partition) {
        HostedPartition hosted = partitions.remove(partition);
        host.deleteReplica(partition);
        if (hosted != null) {
            host.getExecutor().execute(hosted::stopObserver);
            hosted.discardRows();
            try {
                hosted.getFeed().deleteFeed();
            } catch (IOException exception) {
                throw new UncheckedIOException("cannot delete the change feed of partition " + partition, exception);
            }
        }
    }

    /** Returns the load of each partition that this node leads. Blocks for at most 200 ms, and omits a slower one. */
    public List<PartitionLoad> getLoads() {
        return Tasks.collectResults(
                runtime,
                partitions.values().stream()
                        .filter(hosted -> hosted.getLeaderTerm() != HostedPartition.NOT_LEADER)
                        .map(hosted -> hosted.readLocal(state -> measureLoad(hosted, state)))
                        .toList(),
                LOAD_TIMEOUT);
    }

    /** Returns the heap usage of the trucks, tombstones and pointers of all local replicas. */
    public ReplicaMemory getReplicaMemory() {
        ReplicaMemory.Builder memory = ReplicaMemory.newBuilder().setHeapBytes(runtime.getMaxHeapBytes());
        partitions.forEach((partition, hosted) -> memory.putRowBytes(partition, hosted.getRowByteCount()));
        return memory.setCandidateBytes(partitions.values().stream()
                        .mapToLong(HostedPartition::getCandidateByteCount)
                        .sum())
                .build();
    }

    public ClockReport getClockReport() {
        return clockMonitor.getReport();
    }

    /** Returns a recent estimate of the heap that the rows of the local replicas need, and that zones therefore cannot use. */
    public long getReservedByteCount() {
        return reservedByteCount;
    }

    @Override
    public void close() {
        proposalExecutor.close();
        feeds.close();
    }

    private void closeEpoch() {
        Tick tick = runtime.getTickSchedule().getEpochTick();
        long stride = tick.period().dividedBy(EpochClock.EPOCH_DURATION);
        long epoch = stride * tick.countPeriods(runtime);
        batcher.submitClosing(() -> partitions.values().forEach(hosted -> hosted.closeEpoch(epoch, epoch + stride)));
    }

    private FeedFiles getFeedFiles(int partition) {
        return new FeedFiles(
                feedDirectory.resolve(Integer.toString(partition)),
                environment.views().get().getClusterId(),
                partition);
    }

    /** A node encodes one snapshot at a time. */
    private void sampleMemory() {
        long byteCount = 0;
        long snapshotByteCount = 0;
        Map<Integer, Long> truckByteCounts = new HashMap<>();
        long feedQueueBytes = runtime.getMaxHeapBytes() / FEED_QUEUE_HEAP_DIVISOR / Math.max(1, partitions.size());
        for (HostedPartition hosted : partitions.values()) {
            long rowBytes = hosted.getRowByteCount();
            byteCount += rowBytes
                    + ledger.estimatePaddingBytes(rowBytes)
                    + hosted.getFeed().getQueuedBytes();
            snapshotByteCount = Math.max(snapshotByteCount, Snapshots.estimateEncodingBytes(rowBytes));
            truckByteCounts.put(hosted.getPartition(), hosted.getTruckByteCount());
            hosted.getFeed().limitQueue(feedQueueBytes);
        }
        reservedByteCount = byteCount + snapshotByteCount;
        ledger.setRowBytes(truckByteCounts);
    }

    private PartitionLoad measureLoad(HostedPartition hosted, PartitionState state) {
        PartitionLoad.Builder load = PartitionLoad.newBuilder()
                .setPartition(hosted.getPartition())
                .setSequence(state.getSequence())
                .setRepairing(state.getRestarts().isRepairDue(Incarnations.getIncarnation(hosted.getLeaderTerm())))
                .setRestoring(hosted.isLockedForRestore())
                .setHighestDependency(state.copyDependencies().keySet().stream().reduce(0, Math::max))
                .setTruckCount(state.getTrucks().getTruckCount());
        int truckCount = state.getTrucks().getTruckCount();
        int previousCount = Objects.requireNonNullElse(reportedTruckCounts.put(hosted.getPartition(), truckCount), 0);
        int sampleCount = truckCount > MIN_GROWTH_FACTOR * previousCount ? GROWING_SAMPLE_COUNT : SAMPLE_COUNT;
        for (byte[] row : state.getTrucks().sampleTrucks(sampleCount, runtime.getRandom())) {
            load.addSampleLatE7(TruckRecord.getLatE7(row, 0))
                    .addSampleLonE7(TruckRecord.getLonE7(row, 0))
                    .addSampleExtentMeters(measureExtentMeters(row))
                    .addSampleLabels(LabelSamples.extractLabels(row));
            String equipment = TruckRecord.getEquipment(row);
            if (!equipment.isEmpty() && !load.getSampleEquipmentNamesList().contains(equipment)) {
                load.addSampleEquipmentNames(equipment);
            }
        }
        return load.build();
    }

    private static int measureExtentMeters(byte[] truck) {
        List<Point> fixes = IntStream.range(0, TruckRecord.getFixCount(truck))
                .mapToObj(fix -> Point.fromE7(TruckRecord.getLatE7(truck, fix), TruckRecord.getLonE7(truck, fix)))
                .toList();
        long[] squaredChords = fixes.stream()
                .mapToLong(fix -> fixes.getFirst().computeSquaredChord(fix.x(), fix.y(), fix.z()))
                .sorted()
                .toArray();
        return (int) (Math.sqrt((double) squaredChords[fixes.size() / 2]) / 100);
    }
}
