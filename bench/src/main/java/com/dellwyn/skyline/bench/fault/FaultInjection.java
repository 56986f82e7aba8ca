package com.dellwyn.skyline.bench.fault;

import com.dellwyn.skyline.api.PartitionStatus;
import com.dellwyn.skyline.bench.history.History.Interval;
import com.dellwyn.skyline.bench.history.RecoveryTimes;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;

/** Injects one fault, and holds it. The caller heals it. */
final class FaultInjection {
    private static final long HOLD_MS = 5_000;
    private static final long LONG_HOLD_MS = 10_000;
    private static final long NODE_LOSS_HOLD_MS = 25_000;
    private static final Duration SLOWDOWN_DURATION = Duration.ofSeconds(20);
    private static final Duration SYNC_DELAY = Duration.ofSeconds(1);
    private static final int OVERLAP_STEP_COUNT = 6;
    private static final List<Duration> CLOCK_OFFSETS = List.of(
            Duration.ofSeconds(30),
            Duration.ofSeconds(-30),
            Duration.ofHours(1),
            Duration.ofHours(-1),
            Duration.ofDays(3),
            Duration.ofDays(-3));

    private final FaultyCluster cluster;
    private final RecordedLoad load;
    private final SplittableRandom random;
    private final FaultRun.Settings settings;
    private final BooleanSupplier readinessWait;
    private final List<PartitionStatus> partitions;
    /** All nodes in a random order. Most faults hit the first. */
    private final List<Integer> nodeIds;

    private final int nodeId;
    private final Set<Integer> writablePartitions = new TreeSet<>();
    private final Set<Integer> unwritablePartitions = new TreeSet<>();
    private long startNs;

    /** {@code readinessWait} blocks until every node is ready, and returns false after a timeout. */
    FaultInjection(
            FaultyCluster cluster,
            RecordedLoad load,
            SplittableRandom random,
            FaultRun.Settings settings,
            BooleanSupplier readinessWait) {
        this.settings = settings;
        this.readinessWait = readinessWait;
        this.cluster = cluster;
        this.load = load;
        this.random = random;
        partitions = load.getStatus().getPartitionsList();
        nodeIds = new ArrayList<>(cluster.getNodeIds());
        Collections.shuffle(nodeIds, random);
        nodeId = nodeIds.getFirst();
    }

    Fault injectFault(FaultKind kind) throws IOException {
        startNs = load.history.getTimeNs();
        String description = switch (kind) {
            case KILL -> killNodes(List.of(nodeId), HOLD_MS);
            case PAUSE -> pauseNode();
            case RESTART -> stopNode();
            case PARTITION -> blockLinks(true, true);
            case ONE_WAY_PARTITION -> random.nextBoolean() ? blockLinks(true, false) : blockLinks(false, true);
            case LINK_LOSS -> blockOneLink();
            case MAJORITY_LOSS -> killNodes(nodeIds.subList(0, nodeIds.size() / 2 + 1), HOLD_MS);
            case EMPTY_DISK -> eraseDisk(HOLD_MS);
            case OLD_DISK -> restoreOldDisk();
            case OLD_DISK_LAGGING -> restoreOldDiskBesideLaggingReplica();
            case CORRUPT_DISK ->
                killNodes(List.of(nodeId), HOLD_MS) + ", "
                        + cluster.getDisk(nodeId).corruptFile(random);
            case FULL_DISK -> fillDisks(nodeIds.subList(0, random.nextInt(1, 4)));
            case RESTART_ALL -> killNodes(nodeIds, 1_000);
            case OVERLAP -> overlapFaults();
            case CLOCK_JUMP -> shiftClock();
            case SLOW_NODE -> throttleNode();
            case SLOW_DISK -> delaySyncs();
            case SITE_LOSS -> powerOffSite();
            case UPGRADE -> upgradeNodes();
            case REGION_LOSS -> killNodes(selectRegionReplicas(), LONG_HOLD_MS);
            case NODE_LOSS ->
                eraseDisk(NODE_LOSS_HOLD_MS) + "; " + countRemainingReplicas() + " of its replicas were not replaced";
            case CONTROL_LOSS ->
                killNodes(
                        nodeIds.stream()
                                .filter(id -> id <= FaultyCluster.CONTROL_NODE_COUNT)
                                .limit(random.nextInt(2, 4))
                                .toList(),
                        LONG_HOLD_MS);
            case OVERLOAD -> Overload.floodGateway(load, random.nextInt(load.gateways.getCount()));
            case SLOW_CLIENT -> SlowClient.stallStream(load, random.nextInt(load.gateways.getCount()));
            case NONE -> {
                holdFault(List.of(), LONG_HOLD_MS);
                yield "no fault";
            }
            case EXTERNAL -> throw new IllegalArgumentException("--fault external needs --url, and no other fault");
        };
        return new Fault(
                kind,
                description,
                new Interval(startNs, load.history.getTimeNs()),
                writablePartitions,
                unwritablePartitions);
    }

    private String killNodes(List<Integer> targetIds, long holdMs) {
        cluster.killNodes(targetIds);
        holdFault(targetIds, holdMs);
        return "killed " + targetIds;
    }

    private String pauseNode() {
        pauseProcess(nodeId);
        holdFault(List.of(nodeId), HOLD_MS);
        return "paused " + nodeId;
    }

    private void pauseProcess(int targetId) {
        load.startGatewayPause();
        cluster.pauseNode(targetId);
    }

    private String stopNode() {
        cluster.stopNode(nodeId);
        return "shut down " + nodeId;
    }

    private String blockLinks(boolean blocksOutgoing, boolean blocksIncoming) {
        cluster.blockLinks(nodeId, blocksOutgoing, blocksIncoming);
        holdFault(List.of(nodeId), HOLD_MS);
        return "blocked traffic %s %d"
                .formatted(blocksOutgoing ? (blocksIncoming ? "from and to" : "from") : "to", nodeId);
    }

    private String blockOneLink() {
        cluster.network.blockLink(nodeId, nodeIds.get(1));
        cluster.network.blockLink(nodeIds.get(1), nodeId);
        holdFault(List.of(nodeId), HOLD_MS);
        return "blocked traffic between " + nodeIds.subList(0, 2);
    }

    private String eraseDisk(long holdMs) throws IOException {
        String description = killNodes(List.of(nodeId), holdMs);
        cluster.getDisk(nodeId).eraseFiles();
        return description + ", erased its disk";
    }

    private String restoreOldDisk() throws IOException {
        saveDisk();
        Waits.sleepMs(HOLD_MS);
        String description = killNodes(List.of(nodeId), HOLD_MS);
        cluster.getDisk(nodeId).restoreCopy();
        return description + ", restored its disk";
    }

    /** Updates commit on two replicas. One forgets them and the other is lost, which leaves a majority without them. */
    private String restoreOldDiskBesideLaggingReplica() throws IOException {
        List<Integer> replicas = new ArrayList<>(partitions.stream()
                .map(PartitionStatus::getReplicasList)
                .filter(list -> list.contains(nodeId))
                .findFirst()
                .orElse(nodeIds));
        replicas.remove(Integer.valueOf(nodeId));
        Collections.shuffle(replicas, random);
        saveDisk();
        cluster.blockLinks(replicas.get(0), true, true);
        Waits.sleepMs(HOLD_MS);
        cluster.killNodes(List.of(nodeId, replicas.get(1)));
        cluster.getDisk(nodeId).restoreCopy();
        cluster.network.healLinks(true);
        cluster.startNode(nodeId);
        Waits.sleepMs(LONG_HOLD_MS);
        return "restored the disk of %d while %d lagged and %d was killed"
                .formatted(nodeId, replicas.get(0), replicas.get(1));
    }

    private void saveDisk() {
        pauseProcess(nodeId);
        cluster.getDisk(nodeId).saveCopy();
        cluster.resumeNodes();
        load.endGatewayPause();
    }

    /** The first limit tears a write to the log, and the second fails every write. */
    private String fillDisks(List<Integer> targetIds) throws IOException {
        for (int targetId : targetIds) {
            cluster.limitFileSize(targetId, cluster.getDisk(targetId).getLogSegmentBytes() + random.nextInt(100_000));
        }
        Waits.sleepMs(1_000);
        targetIds.forEach(targetId -> cluster.limitFileSize(targetId, 0));
        holdFault(targetIds, HOLD_MS);
        return "failed the writes of " + targetIds;
    }

    private String shiftClock() {
        Duration offset = CLOCK_OFFSETS.get(random.nextInt(CLOCK_OFFSETS.size()));
        cluster.setClockOffset(nodeId, offset);
        Waits.sleepMs(LONG_HOLD_MS);
        return "shifted the clock of %d by %s".formatted(nodeId, offset);
    }

    private String throttleNode() throws IOException {
        load.startGatewayPause();
        startFault(List.of());
        long stoppedPercent = SlowProcess.throttleProcess(cluster.getProcessId(nodeId), SLOWDOWN_DURATION);
        return "stopped %d for %d%% of the time".formatted(nodeId, stoppedPercent);
    }

    private String delaySyncs() {
        // A node without replicas, such as a new one, may never sync.
        int targetId = nodeIds.stream()
                .filter(id -> partitions.stream()
                        .anyMatch(partition -> partition.getReplicasList().contains(id)))
                .findFirst()
                .orElseThrow();
        SlowDisk disk = cluster.getSlowDisk(targetId);
        disk.setSyncDelay(SYNC_DELAY);
        holdFault(List.of(), SLOWDOWN_DURATION.toMillis());
        long syncCount = disk.countDelayedSyncs();
        if (syncCount == 0) {
            throw new IllegalStateException("the slow-disk fault delayed no sync of node " + targetId);
        }
        return "delayed %d syncs of %d by %d ms".formatted(syncCount, targetId, SYNC_DELAY.toMillis());
    }

    /** Every partition must stay writable, because its replicas belong in different sites. */
    private String powerOffSite() {
        List<Integer> targetIds = cluster.getSiteNodeIds(nodeId);
        load.startGatewayPause();
        cluster.powerOffNodes(targetIds);
        holdFault(List.of(), LONG_HOLD_MS);
        return "lost %s with %s".formatted(FaultyCluster.getSite(nodeId), targetIds);
    }

    private String upgradeNodes() {
        startFault(List.of());
        List<Integer> upgradedIds = new ArrayList<>();
        for (int targetId : nodeIds) {
            cluster.upgradeNode(targetId, settings.upgradeClassPath());
            upgradedIds.add(targetId);
            if (!readinessWait.getAsBoolean()) {
                break;
            }
        }
        return "replaced the programs of " + upgradedIds;
    }

    /** Each fault hits the recovery from the one before. */
    private String overlapFaults() {
        List<String> steps = new ArrayList<>();
        for (int step = 0; step < OVERLAP_STEP_COUNT; step++) {
            int targetId = nodeIds.get(random.nextInt(nodeIds.size()));
            switch (random.nextInt(4)) {
                case 0 -> {
                    cluster.killNodes(List.of(targetId));
                    steps.add("killed " + targetId);
                }
                case 1 -> {
                    pauseProcess(targetId);
                    steps.add("paused " + targetId);
                }
                default -> {
                    cluster.blockLinks(targetId, true, random.nextBoolean());
                    steps.add("blocked " + targetId);
                }
            }
            Waits.sleepMs(random.nextInt(300, 2_500));
            if (random.nextInt(4) > 0) {
                cluster.healFaults(random.nextBoolean());
                load.endGatewayPause();
                steps.add("healed");
                Waits.sleepMs(random.nextInt(500));
            }
        }
        return String.join(", ", steps);
    }

    /** Returns all replicas of a partition whose loss leaves some other partition with a majority, if there is one. */
    private List<Integer> selectRegionReplicas() {
        List<PartitionStatus> candidates = new ArrayList<>(partitions);
        Collections.shuffle(candidates, random);
        return candidates.stream()
                .map(PartitionStatus::getReplicasList)
                .filter(replicas -> partitions.stream().anyMatch(other -> hasMajorityWithout(other, replicas)))
                .findFirst()
                .orElse(candidates.getFirst().getReplicasList());
    }

    private long countRemainingReplicas() {
        return load.getStatus().getPartitionsList().stream()
                .filter(partition -> partition.getReplicasList().contains(nodeId))
                .count();
    }

    private void holdFault(List<Integer> failedNodeIds, long holdMs) {
        startFault(failedNodeIds);
        Waits.sleepMs(holdMs);
        if (settings.maxFaultExtension().isPositive()) {
            waitForAppliedUpdates();
        }
    }

    /** Starts the fault's interval, in which only the partitions that need {@code failedNodeIds} may refuse updates. */
    private void startFault(List<Integer> failedNodeIds) {
        startNs = load.history.getTimeNs();
        for (PartitionStatus partition : partitions) {
            (hasMajorityWithout(partition, failedNodeIds) ? writablePartitions : unwritablePartitions)
                    .add(partition.getPartition());
        }
    }

    /** After a timeout, the report has a violation of availability. */
    private void waitForAppliedUpdates() {
        Set<Integer> idlePartitions = new TreeSet<>(writablePartitions);
        idlePartitions.retainAll(new RecoveryTimes(load.history).findActivePartitions(startNs));
        Waits.waitUntil(
                () -> {
                    load.history.writes.stream()
                            .filter(write -> write.isApplied() && write.sentNs() > startNs)
                            .forEach(write -> idlePartitions.remove(write.partition()));
                    return idlePartitions.isEmpty();
                },
                settings.maxFaultExtension());
    }

    private static boolean hasMajorityWithout(PartitionStatus partition, List<Integer> failedNodeIds) {
        return 2
                        * partition.getReplicasList().stream()
                                .filter(id -> !failedNodeIds.contains(id))
                                .count()
                > partition.getReplicasCount();
    }
}
