package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.TruckRecord;

/** The old or the new members of one batch by query, with what a window needs to skip them. Reads may be concurrent. */
final class MembershipIndex {
    interface MemberConsumer {
        void acceptMember(int slot, double probability);
    }

    /** {@code slots} are the owner's trucks: for a group, those that it has kept. */
    @SuppressWarnings("ArrayRecordComponent") // Never tested for equality or modified.
    private record Owner(long criteria, Ball ball, int[] slots) {}

    private final ChangeLog log;
    private final IntervalIndex intervals;
    private final Owner[] ownersByEntry;

    /** With {@code isPublished}, the members have the records that preceded the batch. */
    MembershipIndex(ChangeLog log, boolean isPublished, TruckOwners owners, int queryCount) {
        this.log = log;
        intervals = log.indexRanges(queryCount);
        ownersByEntry = new Owner[log.getEntryCount()];
        byte[] buffer = new byte[Candidate.MAX_BYTE_COUNT];
        for (int entry = 0; entry < ownersByEntry.length; entry++) {
            log.prefetchTruck(owners.trucks, entry, ZoneTrucks.TRUCK_PREFETCH_BYTES);
            int owner = log.getOwner(entry);
            if (entry > 0 && owner == log.getOwner(entry - 1)) {
                ownersByEntry[entry] = ownersByEntry[entry - 1];
            } else {
                byte[] truck = owners.readTruck(owner, isPublished, buffer);
                int[] slots = TruckOwners.isGroup(owner) ? owners.listSlots(owner, true) : new int[] {owner};
                ownersByEntry[entry] = new Owner(TruckRecord.getCriteria(truck), Candidate.getBall(truck), slots);
            }
        }
    }

    /** Passes the members of {@code query} that {@code prefix} may contain to {@code consumer}, and returns the number of all. */
    int selectMembers(Query query, AnswerPrefix prefix, MemberConsumer consumer) {
        int memberCount = 0;
        for (int node = intervals.getLeaf(query.treeIndex); node > 0; node >>= 1) {
            for (int position = intervals.getStart(node); position < intervals.getEnd(node); position++) {
                int entry = intervals.getEntry(position);
                Owner owner = ownersByEntry[entry];
                memberCount += owner.slots.length;
                if (prefix.mayContain(owner.criteria, owner.ball, log.getValue(entry))) {
                    for (int slot : owner.slots) {
                        consumer.acceptMember(slot, log.getValue(entry));
                    }
                }
            }
        }
        return memberCount;
    }
}
