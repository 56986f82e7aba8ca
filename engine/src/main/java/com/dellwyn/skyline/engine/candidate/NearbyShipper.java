package com.dellwyn.skyline.engine.candidate;

import com.dellwyn.skyline.engine.feedback.DistanceScale;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.NearbyTrucks;
import com.dellwyn.skyline.engine.storage.TruckStore;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Takes the place of a pruner for the streams to zones of {@link NearbyTrucks}. Those zones publish no filters. */
final class NearbyShipper {
    private final TruckStore trucks;
    private final List<CandidateStream> streams = new ArrayList<>();
    private final BitSet changedSlots = new BitSet();
    private final byte[] buffer = new byte[Candidate.MAX_BYTE_COUNT];

    NearbyShipper(TruckStore trucks) {
        this.trucks = trucks;
    }

    /** Adds a stream, and writes its snapshot for {@code inventory}. */
    void addStream(CandidateStream stream, byte[] inventory, long[] digests) {
        BitSet nearbySlots = new BitSet();
        for (int slot = 0; slot < trucks.getSlotLimit(); slot++) {
            if (trucks.contains(slot) && NearbyTrucks.mayBeNear(trucks.readTruck(slot, buffer), stream.area)) {
                nearbySlots.set(slot);
            }
        }
        stream.writeSnapshot(nearbySlots, inventory, digests, _ -> DistanceScale.UNHIDEABLE_KEY);
        streams.add(stream);
    }

    void removeStream(CandidateStream stream) {
        streams.remove(stream);
    }

    void onSlotChanged(int slot) {
        if (!streams.isEmpty()) {
            changedSlots.set(slot);
        }
    }

    /** Brings the streams up to date with the trucks. */
    void shipChanges() {
        for (int slot = changedSlots.nextSetBit(0); slot >= 0; slot = changedSlots.nextSetBit(slot + 1)) {
            byte[] truck = trucks.contains(slot) ? trucks.readTruck(slot, buffer) : null;
            for (CandidateStream stream : streams) {
                if (truck != null && NearbyTrucks.mayBeNear(truck, stream.area)) {
                    stream.shipOrHide(slot, DistanceScale.UNHIDEABLE_KEY, true);
                } else {
                    stream.dropSlot(slot);
                }
            }
        }
        changedSlots.clear();
    }
}
