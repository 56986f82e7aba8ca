package com.dellwyn.skyline.server.partition.clock;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.stream.Collectors;

/** The clocks of a partition's voters at one moment, as one replica has sampled them. Immutable. */
public final class ClockComparison {
    private final int localNodeId;
    private final PeerClocks.LocalTime localTime;
    private final OffsetRange localOffsets;
    private final List<Integer> voterIds;
    private final SortedMap<Integer, OffsetRange> offsetsByVoter;
    private final long lastConfirmedOffsetMs;
    private final ClockState state;

    ClockComparison(PeerClocks clocks, List<Integer> voterIds, long lastConfirmedOffsetMs) {
        this(clocks, voterIds, lastConfirmedOffsetMs, 0);
    }

    /** Uses only the samples of the requests from {@code minRequestNumber} on. */
    ClockComparison(PeerClocks clocks, List<Integer> voterIds, long lastConfirmedOffsetMs, long minRequestNumber) {
        this.voterIds = voterIds;
        this.lastConfirmedOffsetMs = lastConfirmedOffsetMs;
        localNodeId = clocks.getLocalNodeId();
        localTime = clocks.readLocalTime();
        localOffsets = new OffsetRange(localTime.getOffsetMs(), localTime.getOffsetMs());
        offsetsByVoter = clocks.getOffsets(voterIds, localTime, minRequestNumber);
        if (offsetsByVoter.size() < getMajorityCount()) {
            state = ClockState.SAMPLING;
        } else if (hasMajority(localOffsets)) {
            state = ClockState.CONFIRMED;
        } else {
            state = listConfirmedVoterIds().isEmpty() ? ClockState.DISPUTED : ClockState.OUTVOTED;
        }
    }

    public ClockState getState() {
        return state;
    }

    PeerClocks.LocalTime getLocalTime() {
        return localTime;
    }

    /**
     * Returns the local time if it is confirmed, and otherwise a lower bound of the real time. A majority contains a correct
     * clock, so the lowest clock of any majority is such a bound. So is a confirmed time plus the monotonic time since.
     *
     * @throws IllegalStateException in the state {@link ClockState#SAMPLING}
     */
    public long getTimeMs() {
        return switch (state) {
            case SAMPLING -> throw new IllegalStateException("no majority of the clocks of nodes " + voterIds);
            case CONFIRMED -> localTime.wallMs();
            case OUTVOTED -> localTime.monotonicMs() + findOffsetMs(getMajorityCount());
            case DISPUTED ->
                localTime.monotonicMs()
                        + Math.clamp(lastConfirmedOffsetMs, findOffsetMs(getMajorityCount()), findOffsetMs(1));
        };
    }

    /** Returns the voters with whose clock a majority agrees. */
    public List<Integer> listConfirmedVoterIds() {
        return offsetsByVoter.entrySet().stream()
                .filter(voter -> hasMajority(voter.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns the largest difference from a voter's clock if a majority was sampled and does not agree, and otherwise 0. */
    public long computeDisagreementMs() {
        return state == ClockState.SAMPLING || state == ClockState.CONFIRMED
                ? 0
                : offsetsByVoter.values().stream()
                        .mapToLong(offsets -> Math.abs(localOffsets.computeLeadMs(offsets)))
                        .max()
                        .orElseThrow();
    }

    /** Returns a clause that compares the local clock with that of each other voter. */
    public String describeClocks() {
        return voterIds.stream()
                .filter(nodeId -> nodeId != localNodeId)
                .sorted()
                .map(this::describeDifference)
                .collect(Collectors.joining(" and ", "the clock of node " + localNodeId + " ", ""));
    }

    private String describeDifference(int nodeId) {
        OffsetRange offsets = offsetsByVoter.get(nodeId);
        if (offsets == null) {
            return "cannot be compared with that of silent node " + nodeId;
        }
        if (localOffsets.agreesWith(offsets)) {
            return "agrees with that of node " + nodeId;
        }
        long leadMs = localOffsets.computeLeadMs(offsets);
        return String.format(
                Locale.ROOT,
                "is %.1f s %s that of node %d",
                Math.abs(leadMs) / 1e3,
                leadMs > 0 ? "ahead of" : "behind",
                nodeId);
    }

    private int getMajorityCount() {
        return voterIds.size() / 2 + 1;
    }

    private boolean hasMajority(OffsetRange offsets) {
        return offsetsByVoter.values().stream().filter(offsets::agreesWith).count() >= getMajorityCount();
    }

    /** Returns the highest offset that {@code voterCount} clocks have certainly reached. */
    private long findOffsetMs(int voterCount) {
        return offsetsByVoter.values().stream()
                .map(OffsetRange::minMs)
                .sorted(Comparator.reverseOrder())
                .toList()
                .get(voterCount - 1);
    }
}
