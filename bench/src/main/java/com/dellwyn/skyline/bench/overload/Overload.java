package com.dellwyn.skyline.bench.overload;

import com.dellwyn.skyline.bench.measure.Figure;
import com.dellwyn.skyline.bench.transport.Endpoints;
import com.dellwyn.skyline.bench.workload.Workload;
import com.google.common.util.concurrent.Futures;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.FutureTask;

/** A second client, or a shortage of CPU time, that disturbs a run. The run's own load shows what it costs others. */
public final class Overload {
    public enum Kind {
        ONE_SHOTS(1_000),
        UNREAD_STREAMS(600),
        HEAVY_WRITER(49_000),
        EQUIPMENT_NAMES(20),
        SLOW_NODES(60);

        private final int defaultSize;

        Kind(int defaultSize) {
            this.defaultSize = defaultSize;
        }

        public int getDefaultSize() {
            return defaultSize;
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT).replace('_', '-');
        }
    }

    /** Disturbs the cluster until its thread is interrupted, and then releases all that it holds. */
    interface Scenario {
        void runUntilInterrupted() throws IOException, InterruptedException;
    }

    private final OutcomeCounts counts = new OutcomeCounts();
    private final FutureTask<Boolean> task;
    private final Thread thread;

    /** {@code nodePids} are the processes that {@link Kind#SLOW_NODES} pauses. */
    public Overload(Kind kind, int size, Workload workload, Endpoints endpoints, List<Long> nodePids) {
        Scenario scenario = switch (kind) {
            case ONE_SHOTS -> RequestFlood.createOneShots(size, workload, endpoints, counts);
            case UNREAD_STREAMS -> new UnreadStreams(size, workload, endpoints, counts);
            case HEAVY_WRITER -> RequestFlood.createPriceUpdates(size, workload, endpoints, counts);
            case EQUIPMENT_NAMES -> RequestFlood.createEquipmentQueries(size, workload, endpoints, counts);
            case SLOW_NODES -> new SlowNodes(size, nodePids);
        };
        task = new FutureTask<>(() -> {
            try {
                scenario.runUntilInterrupted();
            } catch (InterruptedException e) {
                // The normal end.
            }
            return true;
        });
        thread = Thread.ofPlatform().name("bench-overload").daemon().unstarted(task);
    }

    public void start() {
        thread.start();
    }

    /** Returns the counts of the second client's operations, or throws if the scenario failed. */
    public Map<Figure, Double> stop() {
        thread.interrupt();
        var _ = Futures.getUnchecked(task);
        return counts.toFigures();
    }
}
