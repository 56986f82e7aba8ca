package com.dellwyn.skyline.server.router;

import com.dellwyn.skyline.server.proto.partition.ExportRows;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.runtime.Tasks;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** A gateway's side of one export or backup: it pages through the rows of a {@link FleetCut}, which it owns. */
final class FleetExport<P> implements Fleet.Export<P> {
    interface PageBuilder<P> {
        P buildPage(int partition, ExportRows rows);
    }

    /** The pages that are read and converted while the client receives an earlier one. */
    private static final int READ_AHEAD_COUNT = 3;

    private record PartitionPage<P>(int partition, P content, OptionalInt nextSlot) {}

    private final NodeRuntime runtime;
    private final FleetCut cut;
    private final PageBuilder<P> builder;
    private final Queue<CompletableFuture<PartitionPage<P>>> pendingPages = new ArrayDeque<>();
    private int nextPartition;

    FleetExport(FleetCut cut, PageBuilder<P> builder, NodeRuntime runtime) {
        this.cut = cut;
        this.builder = builder;
        this.runtime = runtime;
    }

    @Override
    public CompletableFuture<Optional<P>> readPage() {
        return Tasks.startBlocking(runtime, this::readNextPage);
    }

    @Override
    public void close() {
        cut.close();
    }

    /** Takes pages from up to {@link #READ_AHEAD_COUNT} partitions in rotation. */
    private synchronized Optional<P> readNextPage() {
        int partitionCount = cut.getCut().getCaptures().size();
        for (; pendingPages.size() < READ_AHEAD_COUNT && nextPartition < partitionCount; nextPartition++) {
            startRead(nextPartition, 0);
        }
        if (pendingPages.isEmpty()) {
            return Optional.empty();
        }
        // A failed read stays at the head, so that no later call can skip its rows.
        PartitionPage<P> page =
                Tasks.awaitResult(runtime, pendingPages.element(), FleetCut.CALL_TIMEOUT.multipliedBy(2));
        var _ = pendingPages.remove();
        page.nextSlot().ifPresent(slot -> startRead(page.partition(), slot));
        return Optional.of(page.content());
    }

    private void startRead(int partition, int firstSlot) {
        pendingPages.add(Tasks.startBlocking(runtime, () -> {
            ExportRows rows = cut.readRows(partition, firstSlot);
            return new PartitionPage<>(
                    partition,
                    builder.buildPage(partition, rows),
                    rows.hasNextSlot() ? OptionalInt.of(rows.getNextSlot()) : OptionalInt.empty());
        }));
    }
}
