package com.dellwyn.skyline.server.gateway.watch;

import com.dellwyn.skyline.api.PackedFrame;
import com.dellwyn.skyline.api.PackedFrames;

/** Encodes the batches of one WatchPacked stream, in order. */
public final class PackedEncoder {
    private Cut previousCut = Cut.EMPTY;

    public PackedFrames encodeBatch(FrameBatch batch) {
        PackedFrames.Builder message = PackedFrames.newBuilder().addAllErrors(batch.getErrors());
        for (FrameBatch.Frame frame : batch.getFrames()) {
            Cut cut = frame.cut();
            PackedFrame.Builder packed = PackedFrame.newBuilder().addAllAnswers(frame.answers());
            if (!cut.hasSameSequences(previousCut)) {
                for (int partition = 0; partition < cut.getPartitionCount(); partition++) {
                    packed.addCutDelta(cut.getSequence(partition) - previousCut.getSequence(partition));
                }
            }
            previousCut = cut;
            message.addFrames(packed.setStale(batch.getFreshness().isStale(cut)));
        }
        return message.build();
    }
}
