package com.dellwyn.skyline.server.replication.log;

import com.dellwyn.skyline.server.cluster.AtomicFiles;
import com.dellwyn.skyline.server.proto.RaftPosition;
import com.dellwyn.skyline.server.replication.EventLoop;
import com.dellwyn.skyline.server.replication.ReplicationMetrics;
import com.dellwyn.skyline.server.replication.StorageOptions;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The logs of all groups of a node, open or not, and the deletion of segments. For the event loop only. */
public final class LogStore {
    private static final Logger LOG = LoggerFactory.getLogger(LogStore.class);
    /** This much log outlives the snapshots that cover it, for followers that lag. */
    private static final int RETAINED_SEGMENT_COUNT = 3;

    private final Map<Integer, GroupLog> groups = new HashMap<>();
    private final WriteAheadLog log;
    private final StorageOptions options;
    private final ReplicationMetrics metrics;
    /** The start has found corruption, and some group has not caught up since. A group without records may have had some. */
    private boolean corrupt;

    /** If the start has found corruption, the end of its segments, in which every later start would find it again. Else 0. */
    private final long corruptEndAddress;

    /** No segment is deleted before the records that replace its content are durable. */
    private long replacementEndAddress;

    private long unreadableSegmentEndAddress;
    private boolean segmentHasClusterId;

    /** Replays the log in {@code directory} on top of the snapshots at {@code snapshotPositions}. */
    public LogStore(
            Path directory,
            int nodeId,
            Map<Integer, RaftPosition> snapshotPositions,
            StorageOptions options,
            ReplicationMetrics metrics,
            NodeRuntime runtime)
            throws IOException {
        this.options = options;
        this.metrics = metrics;
        AtomicFiles.createDirectories(directory);
        LogRecords records = new LogRecords(snapshotPositions);
        NavigableMap<Long, Integer> segmentSizes =
                SegmentScanner.scanSegments(directory, nodeId, options.disk(), records);
        if (segmentSizes.isEmpty() && !snapshotPositions.isEmpty()) {
            LOG.error("{} has no segment, although snapshots exist, so the entries after them are lost", directory);
            records.onLogMissing();
        }
        options.checkClusterIds(records.getClusterIds(directory));
        log = new WriteAheadLog(
                directory,
                segmentSizes,
                new SegmentWriter(directory, nodeId, options.disk(), metrics, runtime),
                options);
        corrupt = records.isCorrupt();
        corruptEndAddress = corrupt ? log.getEndAddress() : 0;
        records.finishReplay()
                .forEach((groupId, state) -> groups.put(groupId, new GroupLog(groupId, state, log, metrics.entries())));
        appendTerms();
    }

    public WriteAheadLog getWriteAheadLog() {
        return log;
    }

    public GroupLog openGroup(int groupId) {
        return groups.computeIfAbsent(groupId, unused -> {
            GroupState state = new GroupState();
            state.damaged = corrupt;
            state.blank = true;
            return new GroupLog(groupId, state, log, metrics.entries());
        });
    }

    public Set<Integer> getGroupIds() {
        return new TreeSet<>(groups.keySet());
    }

    public boolean hasGroup(int groupId) {
        return groups.containsKey(groupId);
    }

    public void deleteGroup(int groupId) {
        if (groups.remove(groupId) != null) {
            LogRecords.appendDeleted(log, groupId);
        }
    }

    /** Starts a sync if one is due. {@code onSynced} runs after it. */
    public void submitWrites(EventLoop loop, Runnable onSynced) {
        // A founder writes its first records before the cluster has an id.
        if (!segmentHasClusterId
                && !groups.isEmpty()
                && !options.clusterId().get().isEmpty()) {
            LogRecords.appendClusterId(log, options.clusterId().get());
            segmentHasClusterId = true;
        }
        if (log.submitFrame(loop, onSynced)) {
            segmentHasClusterId = false;
            appendTerms();
        }
    }

    /**
     * Does one step of compaction, and returns a segment file that the caller must delete. If a slow or idle group
     * keeps the log at over twice its live size, that group's entries are copied to the end of the log. Corrupt
     * segments are freed by snapshots, and those that the start has found are not retained after their repair.
     */
    public Optional<Path> compactLog() {
        corrupt = corrupt && (groups.isEmpty() || groups.values().stream().anyMatch(group -> group.getState().damaged));
        long closedBytes = log.getClosedBytes();
        long retainedBytes = (long) RETAINED_SEGMENT_COUNT * options.segmentBytes();
        boolean isRepairedSegment =
                !corrupt && closedBytes > 0 && log.getOldestSegmentEndAddress() <= corruptEndAddress;
        if ((closedBytes <= retainedBytes && !isRepairedSegment)
                || !log.isSynced(replacementEndAddress)
                || groups.values().stream().anyMatch(GroupLog::needsAllSegments)) {
            return Optional.empty();
        }
        long endAddress = log.getOldestSegmentEndAddress();
        List<GroupLog> blockingGroups = groups.values().stream()
                .filter(group -> group.hasEntryBefore(endAddress))
                .toList();
        if (blockingGroups.isEmpty()) {
            return Optional.of(log.removeOldestSegment());
        }
        if (isRepairedSegment || endAddress == unreadableSegmentEndAddress) {
            blockingGroups.forEach(group -> group.getState().needsSnapshot = true);
        }
        long liveBytes = groups.values().stream()
                .mapToLong(group -> group.getState().getEntryBytes())
                .sum();
        if (closedBytes > 2 * liveBytes + 2 * retainedBytes && endAddress != unreadableSegmentEndAddress) {
            try {
                blockingGroups.getFirst().relocateEntries();
                replacementEndAddress = log.getEndAddress();
            } catch (IOException e) {
                LOG.error("Cannot read an entry of the log, so a snapshot replaces it", e);
                metrics.diskErrors().increment();
                unreadableSegmentEndAddress = endAddress;
            }
        }
        return Optional.empty();
    }

    /** Each segment begins with the term of every group, so that no term record keeps an old segment alive. */
    private void appendTerms() {
        groups.forEach((groupId, group) -> LogRecords.appendTerm(log, groupId, group.getState()));
        if (!groups.isEmpty()) {
            replacementEndAddress = log.getEndAddress();
        }
    }
}
