package com.dellwyn.skyline.server.replication.log;

import com.dellwyn.skyline.server.proto.RaftPosition;
import com.dellwyn.skyline.server.replication.Positions;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Encodes the records inside a frame, and replays them into the state of each group. */
final class LogRecords implements SegmentScanner.Visitor {
    private static final byte ENTRY = 1;
    private static final byte TERM = 2;
    private static final byte REPAIRED = 3;
    private static final byte DELETED = 4;
    private static final byte CLUSTER = 5;
    private static final int DAMAGED_FLAG = 1;
    private static final int JOINING_FLAG = 2;
    private static final int BLANK_FLAG = 4;
    private static final int MAX_HEADER_BYTES = 26;

    private final Map<Integer, GroupState> groups = new HashMap<>();
    /** The most up-to-date entry of each group that did not link to its log. */
    private final Map<Integer, RaftPosition> unlinkedPositions = new HashMap<>();

    private final Map<Integer, RaftPosition> snapshotPositions;
    private final Map<Long, String> clusterIdsBySegment = new TreeMap<>();
    private boolean corrupt;

    LogRecords(Map<Integer, RaftPosition> snapshotPositions) {
        this.snapshotPositions = snapshotPositions;
        snapshotPositions.keySet().forEach(this::getGroup);
    }

    static void appendEntry(WriteAheadLog log, int groupId, GroupState.Entry entry, int previousTerm, byte[] bytes) {
        beginRecord(log, ENTRY, groupId)
                .putLong(entry.index())
                .putInt(entry.term())
                .putInt(previousTerm)
                .put(entry.payload().kind.code)
                .putInt(bytes.length);
        log.appendPayload(entry.payload(), bytes);
    }

    static void appendTerm(WriteAheadLog log, int groupId, GroupState state) {
        beginRecord(log, TERM, groupId)
                .putInt(state.term)
                .putInt(state.votedNodeId)
                .put((byte) ((state.isDamageRecorded ? DAMAGED_FLAG : 0)
                        | (state.joining ? JOINING_FLAG : 0)
                        | (state.blank ? BLANK_FLAG : 0)));
    }

    static void appendRepaired(WriteAheadLog log, int groupId) {
        beginRecord(log, REPAIRED, groupId);
    }

    static void appendDeleted(WriteAheadLog log, int groupId) {
        beginRecord(log, DELETED, groupId);
    }

    static void appendClusterId(WriteAheadLog log, String clusterId) {
        byte[] record = encodeClusterId(clusterId);
        log.reserveBytes(record.length).put(record);
    }

    /** This record has the length of the id instead of a group id. */
    static byte[] encodeClusterId(String clusterId) {
        byte[] bytes = clusterId.getBytes(StandardCharsets.UTF_8);
        return ByteBuffer.allocate(1 + Integer.BYTES + bytes.length)
                .put(CLUSTER)
                .putInt(bytes.length)
                .put(bytes)
                .array();
    }

    private static ByteBuffer beginRecord(WriteAheadLog log, byte type, int groupId) {
        return log.reserveBytes(MAX_HEADER_BYTES).put(type).putInt(groupId);
    }

    @Override
    public void onFrame(ByteBuffer records, long address) {
        while (records.hasRemaining()) {
            byte type = records.get();
            if (type == CLUSTER) {
                byte[] bytes = new byte[records.getInt()];
                records.get(bytes);
                clusterIdsBySegment.put(
                        SegmentFormat.getSegmentNumber(address), new String(bytes, StandardCharsets.UTF_8));
                continue;
            }
            int groupId = records.getInt();
            GroupState group = getGroup(groupId);
            switch (type) {
                case ENTRY -> replayEntry(groupId, group, records, address);
                case TERM -> {
                    group.term = records.getInt();
                    group.votedNodeId = records.getInt();
                    byte flags = records.get();
                    group.isDamageRecorded |= (flags & DAMAGED_FLAG) != 0;
                    group.damaged |= group.isDamageRecorded;
                    group.joining |= (flags & JOINING_FLAG) != 0;
                    group.blank |= (flags & BLANK_FLAG) != 0;
                }
                case REPAIRED -> {
                    group.damaged = false;
                    group.isDamageRecorded = false;
                    group.joining = false;
                    group.blank = false;
                    unlinkedPositions.remove(groupId);
                }
                case DELETED -> {
                    groups.remove(groupId);
                    unlinkedPositions.remove(groupId);
                }
                default -> throw new IllegalArgumentException("unknown log record type " + type);
            }
        }
    }

    @Override
    public void onCorruption() {
        corrupt = true;
        groups.values().forEach(group -> group.damaged = true);
    }

    /** No damaged file shows this loss to a later start, so the first records of the new log must. */
    void onLogMissing() {
        onCorruption();
        groups.values().forEach(group -> group.isDamageRecorded = true);
    }

    /** Returns the cluster id of each segment in {@code directory} that names one. */
    Map<Path, String> getClusterIds(Path directory) {
        Map<Path, String> clusterIds = new TreeMap<>();
        clusterIdsBySegment.forEach((number, id) -> clusterIds.put(SegmentFormat.resolveFile(directory, number), id));
        return clusterIds;
    }

    /** Returns whether records were lost, possibly all those of some group. */
    boolean isCorrupt() {
        return corrupt;
    }

    Map<Integer, GroupState> finishReplay() {
        // A crash can leave the snapshot of a deleted group, which is then its state.
        for (int groupId : snapshotPositions.keySet()) {
            if (!groups.containsKey(groupId)) {
                getGroup(groupId).joining = true;
            }
        }
        groups.forEach((groupId, group) -> {
            RaftPosition last = group.getLastPosition();
            group.damaged |= Positions.isBefore(last, unlinkedPositions.getOrDefault(groupId, Positions.ZERO));
            if (group.term < last.getTerm()) {
                group.term = last.getTerm();
                group.votedNodeId = GroupState.NO_VOTE;
            }
        });
        return groups;
    }

    private void replayEntry(int groupId, GroupState group, ByteBuffer records, long recordsAddress) {
        long index = records.getLong();
        int term = records.getInt();
        int previousTerm = records.getInt();
        Payload.Kind kind = Payload.Kind.fromCode(records.get());
        int length = records.getInt();
        int offset = records.position();
        records.position(offset + length);
        if (index <= group.getSnapshotPosition().getIndex()) {
            return;
        }
        Payload payload = Payload.fromLog(kind, records.slice(offset, length), recordsAddress + offset);
        if (!group.addEntry(new GroupState.Entry(index, term, payload), previousTerm)) {
            unlinkedPositions.merge(groupId, Positions.of(term, index), (a, b) -> Positions.isBefore(a, b) ? b : a);
        }
    }

    private GroupState getGroup(int groupId) {
        return groups.computeIfAbsent(groupId, unused -> {
            GroupState group = new GroupState();
            group.advanceSnapshot(snapshotPositions.getOrDefault(groupId, Positions.ZERO));
            group.damaged = corrupt;
            return group;
        });
    }
}
