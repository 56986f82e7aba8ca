package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.TruckRecord;
import org.jspecify.annotations.Nullable;

/** The old or the new members of one batch by query, with what a window needs to skip them. Reads may be concurrent. */
final class MembershipIndex {
    interface MemberConsumer {
        void acceptMember(int slot, double probability);
    }

    private static final int BALL_SIZE = 4;

    private final ChangeLog log;
    private final IntervalIndex intervals;

    // By entry. Nearly every pair of an entry and a query is rejected, which these columns allow without following a
    // pointer.
    private final long[] criteria;
    private final float[] balls;

    /** For a group, the trucks that it has kept. Null for a truck. */
    private final int[] @Nullable [] groupSlots;

    /** With {@code isPublished}, the members have the records that preceded the batch. */
    MembershipIndex(ChangeLog log, boolean isPublished, TruckOwners owners, int queryCount) {
        this.log = log;
        intervals = log.indexRanges(queryCount);
        criteria = new long[log.getEntryCount()];
        balls = new float[criteria.length * BALL_SIZE];
        groupSlots = new int[criteria.length][];
        byte[] buffer = new byte[Candidate.MAX_BYTE_COUNT];
        byte[] truck = buffer;
        int[] slots = null;
        for (int entry = 0; entry < criteria.length; entry++) {
            log.prefetchTruck(owners.trucks, entry, ZoneTrucks.TRUCK_PREFETCH_BYTES);
            int owner = log.getOwner(entry);
            if (entry == 0 || owner != log.getOwner(entry - 1)) {
                truck = owners.readTruck(owner, isPublished, buffer);
                slots = TruckOwners.isGroup(owner) ? owners.listSlots(owner, true) : null;
            }
            Ball ball = Candidate.getBall(truck);
            criteria[entry] = TruckRecord.getCriteria(truck);
            balls[entry * BALL_SIZE] = ball.x();
            balls[entry * BALL_SIZE + 1] = ball.y();
            balls[entry * BALL_SIZE + 2] = ball.z();
            balls[entry * BALL_SIZE + 3] = ball.radius();
            groupSlots[entry] = slots;
        }
    }

    /** Passes the members of {@code query} that {@code prefix} may contain to {@code consumer}, and returns the number of all. */
    int selectMembers(Query query, AnswerPrefix prefix, MemberConsumer consumer) {
        int memberCount = 0;
        for (int node = intervals.getLeaf(query.treeIndex); node > 0; node >>= 1) {
            for (int position = intervals.getStart(node); position < intervals.getEnd(node); position++) {
                int entry = intervals.getEntry(position);
                int[] slots = groupSlots[entry];
                memberCount += slots == null ? 1 : slots.length;
                int offset = entry * BALL_SIZE;
                Ball ball = new Ball(balls[offset], balls[offset + 1], balls[offset + 2], balls[offset + 3]);
                if (prefix.mayContain(criteria[entry], ball, log.getValue(entry))) {
                    for (int slot : slots == null ? new int[] {log.getOwner(entry)} : slots) {
                        consumer.acceptMember(slot, log.getValue(entry));
                    }
                }
            }
        }
        return memberCount;
    }
}
