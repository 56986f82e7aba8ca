package com.dellwyn.skyline.bench.simulation;

import com.dellwyn.skyline.engine.assembly.Upstream;
import com.dellwyn.skyline.engine.assembly.ZoneAssembler;
import com.dellwyn.skyline.engine.certificate.Parallelism;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.stream.CutChanges;
import com.dellwyn.skyline.engine.stream.StreamId;
import com.dellwyn.skyline.engine.zone.MemoryBudget;
import com.dellwyn.skyline.engine.zone.Zone;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A zone with one leader per partition, over links without faults. */
final class LinkedZone implements Upstream {
    private static final int MAX_EXCHANGE_COUNT = 10;

    final Zone zone;
    final List<SimulatedLeader.Link> links = new ArrayList<>();

    private final Tile tile;
    private final String selector;
    private final List<List<SimulatedLogs.Entry>> logs;

    LinkedZone(Tile tile, SimulatedLogs logs, Parallelism parallelism) {
        this(
                tile,
                "",
                IntStream.range(0, logs.getPartitionCount())
                        .mapToObj(logs::getLog)
                        .toList(),
                parallelism);
    }

    /** Starts with empty logs, which {@link #commitCopy} extends. */
    LinkedZone(Tile tile, int partitionCount) {
        this(tile, "", partitionCount);
    }

    LinkedZone(Tile tile, String selector, int partitionCount) {
        this(
                tile,
                selector,
                IntStream.range(0, partitionCount)
                        .<List<SimulatedLogs.Entry>>mapToObj(_ -> new ArrayList<>())
                        .toList(),
                Parallelism.NONE);
    }

    private LinkedZone(Tile tile, String selector, List<List<SimulatedLogs.Entry>> logs, Parallelism parallelism) {
        this.tile = tile;
        this.selector = selector;
        this.logs = logs;
        zone = new Zone(
                tile, selector, logs.size(), ZoneAssembler.Settings.DEFAULT, this, parallelism, MemoryBudget.UNLIMITED);
        replaceLeaders(1);
    }

    void replaceLeaders(long term) {
        links.clear();
        for (int partition = 0; partition < logs.size(); partition++) {
            links.add(new SimulatedLeader(partition, term, logs.get(partition))
                    .openLink(zone, tile, selector, term * logs.size() + partition));
        }
    }

    void commitCopy(int partition, SimulatedLogs.Copy copy) {
        logs.get(partition).add(new SimulatedLogs.Entry(List.of(copy), Map.of()));
    }

    /** Delivers the feedback, applies the logs and delivers the batches. Returns the cut, if the zone publishes one. */
    long @Nullable [] exchangeMessages() {
        for (SimulatedLeader.Link link : links) {
            link.deliverMessages(0, Integer.MAX_VALUE);
            link.leader().applyEntries(Integer.MAX_VALUE);
            link.leader().source.sealBatches();
            link.deliverMessages(Integer.MAX_VALUE, 0);
        }
        CutChanges entry = zone.advanceCut();
        return entry == null ? null : entry.cut();
    }

    /** Exchanges messages until the zone publishes a cut. */
    long[] advanceCut() {
        for (int count = 0; count < MAX_EXCHANGE_COUNT; count++) {
            long[] cut = exchangeMessages();
            if (cut != null) {
                return cut;
            }
        }
        throw new AssertionError("the zone published no cut in %d exchanges".formatted(MAX_EXCHANGE_COUNT));
    }

    @Override
    public void sendFilters(long subscription, byte[] difference) {
        links.stream()
                .filter(link -> link.stream().subscription() == subscription)
                .forEach(link -> link.sendFilters(difference));
    }

    @Override
    public void sendInventory(StreamId stream, byte[] inventory) {
        links.get(stream.partition()).sendInventory(inventory);
    }

    @Override
    public void resubscribe(StreamId stream) {
        throw new AssertionError("stream " + stream + " was abandoned");
    }
}
