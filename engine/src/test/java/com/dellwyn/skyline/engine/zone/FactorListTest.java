package com.dellwyn.skyline.engine.zone;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class FactorListTest {
    @Test
    void rivalsWithEqualHashesAreOrderedByContent() {
        List<byte[]> trucks = findCollision();

        List<Integer> slots = sortSlots(trucks);

        assertThat(slots).isIn(List.of(0, 0, 1, 1), List.of(1, 1, 0, 0));
        assertThat(sortSlots(trucks.reversed())).isEqualTo(slots.reversed());
    }

    private static List<Integer> sortSlots(List<byte[]> trucks) {
        TruckOwners owners = new TruckOwners(new ZoneTrucks());
        IntStream.range(0, 2).forEach(slot -> owners.trucks.put(slot, trucks.get(slot)));
        owners.regroupTrucks();
        FactorList factors = new FactorList(owners);
        IntStream.of(0, 1, 0, 1).forEach(slot -> factors.addRival(slot, 1));
        factors.sortRivals(false);
        return IntStream.range(0, factors.size()).mapToObj(factors::getRival).toList();
    }

    private static List<byte[]> findCollision() {
        Map<Integer, byte[]> trucksByHash = new HashMap<>();
        for (int latE7 = 0; ; latE7++) {
            byte[] record = TruckRecord.allocate(new byte[] {'T'}, new byte[0], Criteria.pack(1, 1, 1), 0, 1);
            TruckRecord.setFix(record, 0, latE7, 0, 1);
            byte[] truck = Candidate.fromRecord(record);
            byte[] earlier = trucksByHash.put(Candidate.hashCriteriaAndFixes(truck), truck);
            if (earlier != null) {
                return List.of(earlier, truck);
            }
        }
    }
}
