package com.dellwyn.skyline.server.gateway.watch;

import com.dellwyn.skyline.api.Answer;
import com.dellwyn.skyline.api.Member;
import com.dellwyn.skyline.api.PackedAnswer;
import com.dellwyn.skyline.api.PackedChanges;
import com.dellwyn.skyline.api.WatchFrame;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Expands packed changes into watch frames. The last change of a truck wins, so upserts and removals are disjoint. */
public final class PlainEncoder {
    /** The expanded size past which a frame takes no further answer. */
    private static final int FRAME_SPLIT_BYTES = 1 << 20;

    private PlainEncoder() {}

    /** Passes each frame of {@code batch} through {@code serializer} to {@code output}. */
    public static <T> void writeBatch(FrameBatch batch, Function<WatchFrame, T> serializer, Consumer<T> output) {
        batch.getErrors()
                .forEach(error -> output.accept(
                        serializer.apply(WatchFrame.newBuilder().setError(error).build())));
        for (FrameBatch.Frame frame : batch.getFrames()) {
            WatchFrame.Builder builder =
                    WatchFrame.newBuilder().addAllCut(frame.cut().toList());
            int byteCount = 0;
            for (PackedAnswer packed : frame.answers()) {
                Answer answer = expandAnswer(packed);
                if (byteCount > 0 && byteCount + answer.getSerializedSize() > FRAME_SPLIT_BYTES) {
                    output.accept(serializeFrame(builder, frame.cut(), batch.getFreshness(), serializer));
                    builder.clearAnswers();
                    byteCount = 0;
                }
                builder.addAnswers(answer);
                byteCount += answer.getSerializedSize();
            }
            output.accept(serializeFrame(builder, frame.cut(), batch.getFreshness(), serializer));
        }
    }

    static Answer expandAnswer(PackedAnswer packed) {
        Answer.Builder answer = Answer.newBuilder()
                .setQueryId(packed.getQueryId())
                .setRevision(packed.getRevision())
                .setReset(packed.getReset());
        // Null marks a removal.
        Map<String, @Nullable Member> lastChanges = new LinkedHashMap<>();
        PackedChanges.decodeMembers(
                packed.getChanges(),
                truckId -> lastChanges.put(truckId, null),
                member -> lastChanges.put(member.getTruckId(), member));
        lastChanges.forEach((truckId, member) -> {
            if (member != null) {
                answer.addUpserts(member);
            } else if (!packed.getReset()) {
                answer.addRemovals(truckId);
            }
        });
        return answer.build();
    }

    /** Checks staleness again after {@code serializer}, which may take long enough for the cut to expire. */
    private static <T> T serializeFrame(
            WatchFrame.Builder frame, Cut cut, FreshnessMonitor freshness, Function<WatchFrame, T> serializer) {
        T serialized = serializer.apply(frame.setStale(freshness.isStale(cut)).build());
        return frame.getStale() || !freshness.isStale(cut)
                ? serialized
                : serializer.apply(frame.setStale(true).build());
    }
}
