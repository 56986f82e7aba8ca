package com.dellwyn.skyline.server.coordinator.answer;

import com.dellwyn.skyline.server.proto.QueryDelta;
import com.dellwyn.skyline.server.proto.ZoneFrame;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Collects the next frame of one zone for one gateway. Thread-safe, because threads share a group of openings. */
public final class FrameBuilder {
    private final List<QueryDelta> deltas = new ArrayList<>();
    private final Map<SharedBlock, Integer> blockIndices = new LinkedHashMap<>();

    synchronized boolean isEmpty() {
        return deltas.isEmpty();
    }

    synchronized void addDelta(QueryDelta.Builder delta, List<SharedBlock> blocks) {
        for (SharedBlock block : blocks) {
            int index = blockIndices.computeIfAbsent(block, _ -> blockIndices.size());
            if (block.hasRemovals) {
                delta.addLeadingBlocks(index);
            } else {
                delta.addTrailingBlocks(index);
            }
        }
        deltas.add(delta.build());
    }

    /** Returns {@code header} with the collected deltas, and begins the next frame. */
    public synchronized ZoneFrame drainFrame(ZoneFrame header) {
        ZoneFrame.Builder frame = header.toBuilder().addAllDeltas(deltas);
        blockIndices.keySet().forEach(block -> frame.addBlocks(block.bytes));
        deltas.clear();
        blockIndices.clear();
        return frame.build();
    }
}
