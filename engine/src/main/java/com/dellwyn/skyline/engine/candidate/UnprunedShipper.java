package com.dellwyn.skyline.engine.candidate;

import com.dellwyn.skyline.engine.feedback.DistanceScale;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.NearbyTrucks;
import com.dellwyn.skyline.engine.model.TruckSelector;
import com.dellwyn.skyline.engine.storage.TruckStore;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Takes the place of a pruner for the zones of {@link NearbyTrucks}, and for those of a whole face, in which every truck would reach
 * some pickup. It needs no index, so a stream starts with one scan. Those zones publish no filters.
 */
final class UnprunedShipper {
    private final TruckStore trucks;
    private final Map<CandidateStream, Predicate<byte[]>> predicates = new LinkedHashMap<>();
    private final Map<CandidateStream, Predicate<byte[]>> startedPredicates = new LinkedHashMap<>();
    private final BitSet changedSlots = new BitSet();
    private final byte[] buffer = new byte[Candidate.MAX_BYTE_COUNT];

    UnprunedShipper(TruckStore trucks) {
        this.trucks = trucks;
    }

    /** {@code selectorText} must satisfy {@link TruckSelector#isUnpruned}. */
    void addStream(CandidateStream stream, String selectorText) {
        predicates.put(
                stream,
                selectorText.equals(NearbyTrucks.SELECTOR)
                        ? truck -> NearbyTrucks.mayBeNear(truck, stream.area)
                        : TruckSelector.parse(selectorText)::matchesTruck);
    }

    /** Writes the snapshot of each of {@code streams} for its inventory. It reads each truck once for all of them. */
    void startStreams(List<CandidateStream> streams, List<byte[]> inventories) {
        List<Predicate<byte[]>> tests = streams.stream()
                .map(stream -> Objects.requireNonNull(predicates.get(stream)))
                .toList();
        List<BitSet> selectedSlots =
                Stream.generate(BitSet::new).limit(streams.size()).toList();
        for (int slot = 0; slot < trucks.getSlotLimit() && !streams.isEmpty(); slot++) {
            byte[] truck = trucks.contains(slot) ? trucks.readTruck(slot, buffer) : null;
            for (int index = 0; truck != null && index < streams.size(); index++) {
                if (tests.get(index).test(truck)) {
                    selectedSlots.get(index).set(slot);
                }
            }
        }
        for (int index = 0; index < streams.size(); index++) {
            streams.get(index)
                    .writeSnapshot(selectedSlots.get(index), inventories.get(index), _ -> DistanceScale.UNHIDEABLE_KEY);
            startedPredicates.put(streams.get(index), tests.get(index));
        }
    }

    void removeStream(CandidateStream stream) {
        predicates.remove(stream);
        startedPredicates.remove(stream);
    }

    void onSlotChanged(int slot) {
        if (!startedPredicates.isEmpty()) {
            changedSlots.set(slot);
        }
    }

    /** Brings the streams up to date with the trucks. */
    void shipChanges() {
        changedSlots.stream().forEach(slot -> {
            byte[] truck = trucks.contains(slot) ? trucks.readTruck(slot, buffer) : null;
            startedPredicates.forEach((stream, predicate) -> {
                if (truck != null && predicate.test(truck)) {
                    stream.shipOrHide(slot, DistanceScale.UNHIDEABLE_KEY, true);
                } else {
                    stream.dropSlot(slot);
                }
            });
        });
        changedSlots.clear();
    }
}
