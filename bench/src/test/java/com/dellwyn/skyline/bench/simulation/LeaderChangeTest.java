package com.dellwyn.skyline.bench.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.engine.certificate.Parallelism;
import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.stream.Filter;
import com.dellwyn.skyline.engine.stream.SlotChanges;
import com.dellwyn.skyline.engine.zone.Zone;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LeaderChangeTest implements SlotChanges.Visitor {
    private static final int PARTITION_COUNT = 3;
    private static final int ID_COUNT = 600;

    private int addedCandidateCount;
    /** The trucks in the new leaders' snapshots, beyond the candidates that the zones had. */
    private int shippedCount;

    @Test
    void newLeaderShipsFewOfTheTrucksThatFiltersHide() {
        int filterCount = LongStream.range(0, 20).mapToInt(this::runSeed).sum();

        assertThat(filterCount).isGreaterThan(100);
        assertThat(addedCandidateCount).isLessThan(filterCount / 10);
        assertThat(shippedCount).isLessThan(filterCount / 2);
    }

    /** Returns the number of filters. */
    private int runSeed(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Scenario scenario = new Scenario(random);
        SimulatedLogs logs = new SimulatedLogs(random, scenario, PARTITION_COUNT, ID_COUNT);
        Fix fix = scenario.drawTruck("sample").getFixes(0);
        FacePoint centre = FacePoint.fromE7((int) (fix.getLat() * 1e7), (int) (fix.getLon() * 1e7));
        Tile tile = new Tile(centre.face(), centre.u() - 1e-4, centre.u() + 1e-4, centre.v() - 1e-4, centre.v() + 1e-4);
        logs.commitUpdates(2 * ID_COUNT);
        var linked = new LinkedZone(tile, logs, Parallelism.NONE);
        Zone zone = linked.zone;
        for (int round = 0; round < 10; round++) {
            // A zone offers filters only when its cut advances.
            logs.commitUpdates(PARTITION_COUNT);
            linked.exchangeMessages();
        }
        int candidateCount = zone.getCandidateCount();
        int filterCount = zone.getFilterCount();

        linked.replaceLeaders(2);
        linked.exchangeMessages();
        for (SimulatedLeader.Link link : linked.links) {
            link.deliverMessages(0, Integer.MAX_VALUE);
            link.leader().source.sealBatches();
            SlotChanges.decode(link.batches().getLast().changes(), this);
        }
        shippedCount -= candidateCount;
        linked.exchangeMessages();
        // Each leader chooses its own witnesses, so a few trucks reach the zone from one leader only.
        addedCandidateCount += zone.getCandidateCount() - candidateCount;
        return filterCount;
    }

    @Override
    public void onCandidate(int slot, byte[] truck) {
        shippedCount++;
    }

    @Override
    public void onFilter(int slot, Filter filter, int changeCount) {
        throw new AssertionError("a snapshot has a filter for slot " + slot);
    }

    @Override
    public void onEmpty(int slot) {}
}
