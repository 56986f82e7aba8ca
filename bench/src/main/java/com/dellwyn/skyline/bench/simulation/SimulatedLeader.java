package com.dellwyn.skyline.bench.simulation;

import com.dellwyn.skyline.engine.candidate.CandidateSource;
import com.dellwyn.skyline.engine.candidate.PrunerBudget;
import com.dellwyn.skyline.engine.certificate.Parallelism;
import com.dellwyn.skyline.engine.feedback.FilterSet;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.stream.CandidateBatch;
import com.dellwyn.skyline.engine.stream.StreamId;
import com.dellwyn.skyline.engine.zone.Zone;
import com.dellwyn.skyline.server.model.Messages;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One term of one partition. It lags behind its log, and keeps streaming what it has after it is deposed. */
final class SimulatedLeader implements CandidateSource.Sink<SimulatedLeader.Link> {
    /** One subscription: an ordered channel each way. */
    record Link(
            SimulatedLeader leader,
            Zone zone,
            StreamId stream,
            Deque<CandidateBatch> batches,
            Deque<Runnable> feedback,
            AtomicReference<FilterSet> filters) {
        void sendFilters(byte[] difference) {
            feedback.add(() -> filters.updateAndGet(set -> set.applyDifference(difference)));
        }

        void sendInventory(byte[] inventory) {
            feedback.add(() -> leader.source.applyInventory(this, inventory));
        }

        void deliverMessages(int batchCount, int feedbackCount) {
            for (int count = 0; count < batchCount && !batches.isEmpty(); count++) {
                zone.getAssembler().receiveBatch(batches.remove());
            }
            for (int count = 0; count < feedbackCount && !feedback.isEmpty(); count++) {
                feedback.remove().run();
            }
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Link link && link.stream.equals(stream);
        }

        @Override
        public int hashCode() {
            return stream.hashCode();
        }
    }

    final int partition;
    final long term;
    final CandidateSource<Link> source;
    private final List<SimulatedLogs.Entry> log;
    private final Map<String, Integer> slots = new HashMap<>();
    private final Deque<Integer> freeSlots = new ArrayDeque<>();
    private int appliedCount;
    private int lastSequence = Integer.MAX_VALUE;

    SimulatedLeader(int partition, long term, List<SimulatedLogs.Entry> log) {
        this(partition, term, log, PrunerBudget.UNLIMITED);
    }

    SimulatedLeader(int partition, long term, List<SimulatedLogs.Entry> log, PrunerBudget budget) {
        this.partition = partition;
        this.term = term;
        this.log = log;
        // Most leaders agree on slots, but no answer may depend on that.
        IntStream.range(0, (int) term / 3 % 5).forEach(freeSlots::push);
        source = new CandidateSource<>(0, new byte[0][], Map.of(), this, Parallelism.NONE, budget);
        applyEntries(Integer.MAX_VALUE);
    }

    Link openLink(Zone zone, Tile tile, String equipment, long subscription) {
        Link link = new Link(
                this,
                zone,
                new StreamId(partition, term, subscription),
                new ArrayDeque<>(),
                new ArrayDeque<>(),
                new AtomicReference<>(FilterSet.EMPTY));
        source.subscribe(link, tile, equipment, link.filters()::get);
        return link;
    }

    void depose() {
        lastSequence = log.size();
    }

    void applyEntries(int maxCount) {
        for (int count = 0; count < maxCount && appliedCount < Math.min(lastSequence, log.size()); count++) {
            SimulatedLogs.Entry entry = log.get(appliedCount++);
            int[] changedSlots = new int[entry.copies().size()];
            byte[] @Nullable [] records = new byte[changedSlots.length][];
            for (int index = 0; index < changedSlots.length; index++) {
                SimulatedLogs.Copy copy = entry.copies().get(index);
                int slotCount = slots.size() + freeSlots.size();
                changedSlots[index] =
                        slots.computeIfAbsent(copy.truckId(), id -> freeSlots.isEmpty() ? slotCount : freeSlots.pop());
                if (copy.truck() == null) {
                    slots.remove(copy.truckId());
                    freeSlots.push(changedSlots[index]);
                } else {
                    records[index] = Messages.toRecord(copy.truck());
                }
            }
            source.applyEntry(appliedCount, changedSlots, records, entry.dependencies());
        }
    }

    @Override
    public void onBatch(
            Link link,
            CandidateBatch.Kind kind,
            long sequence,
            long generation,
            Map<Integer, Long> dependencies,
            byte[] changes) {
        link.batches().add(new CandidateBatch(link.stream(), kind, sequence, generation, dependencies, changes));
    }

    @Override
    public void onSealed() {}
}
