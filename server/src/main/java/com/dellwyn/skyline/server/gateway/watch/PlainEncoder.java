package com.dellwyn.skyline.server.gateway.watch;

import com.dellwyn.skyline.api.Answer;
import com.dellwyn.skyline.api.Error;
import com.dellwyn.skyline.api.Member;
import com.dellwyn.skyline.api.PackedAnswer;
import com.dellwyn.skyline.api.PackedChanges;
import com.dellwyn.skyline.api.WatchFrame;
import com.dellwyn.skyline.server.gateway.json.CompactFrameWriter;
import com.dellwyn.skyline.server.gateway.json.JsonWriter;
import com.dellwyn.skyline.server.gateway.watch.OutboundMessage.Flag;
import com.dellwyn.skyline.server.gateway.watch.OutboundMessage.FlagFormat;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Expands packed changes into watch frames. The last change of a truck wins, so upserts and removals are disjoint. */
public final class PlainEncoder extends MessageEncoder {
    /** The expanded size past which a frame takes no further answer. */
    private static final int FRAME_SPLIT_BYTES = 1 << 20;

    /** Protobuf fields may come in any order, so appending this sets {@code stale}. */
    private static final byte[] PROTOBUF_SUFFIX =
            WatchFrame.newBuilder().setStale(true).build().toByteArray();

    private final Function<WatchFrame, byte[]> serializer;
    private final FlagFormat format;

    /** The bytes of a message that follow its flag. */
    private final int trailingByteCount;

    private final boolean sendsCutDeltas;
    private Cut previousCut = Cut.EMPTY;

    private PlainEncoder(
            Function<WatchFrame, byte[]> serializer, FlagFormat format, int trailingByteCount, boolean sendsCutDeltas) {
        this.sendsCutDeltas = sendsCutDeltas;
        this.serializer = serializer;
        this.format = format;
        this.trailingByteCount = trailingByteCount;
    }

    public static PlainEncoder createForGrpc() {
        return new PlainEncoder(PlainEncoder::serializeForGrpc, FlagFormat.PROTOBUF, 0, false);
    }

    public static PlainEncoder createForJson(boolean isCompact) {
        return new PlainEncoder(
                isCompact ? new CompactFrameWriter()::encodeFrame : JsonWriter::encodeMessage,
                FlagFormat.JSON,
                "}".length(),
                isCompact);
    }

    @Override
    void encodeBatch(FrameBatch batch, int maxSharedBytes, Consumer<OutboundMessage> output) {
        for (Error error : batch.getErrors()) {
            byte[] bytes =
                    serializer.apply(WatchFrame.newBuilder().setError(error).build());
            output.accept(new OutboundMessage(bytes, format, List.of()));
        }
        for (FrameBatch.Frame frame : batch.getFrames()) {
            encodeAnswers(batch, frame, output);
        }
    }

    static Answer expandAnswer(PackedAnswer packed) {
        Answer.Builder answer = copyHeader(packed);
        if (packed.getChanges().isEmpty()) {
            return answer.build();
        }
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

    private static Answer.Builder copyHeader(PackedAnswer packed) {
        Answer.Builder answer = Answer.newBuilder()
                .setQueryId(packed.getQueryId())
                .setRevision(packed.getRevision())
                .setReset(packed.getReset());
        if (packed.hasTotalCount()) {
            answer.setTotalCount(packed.getTotalCount());
        }
        return packed.hasResumeToken() ? answer.setResumeToken(packed.getResumeToken()) : answer;
    }

    /** A large answer in JSON gets a frame of its own, after the others. A gRPC message needs its length first. */
    private void encodeAnswers(FrameBatch batch, FrameBatch.Frame frame, Consumer<OutboundMessage> output) {
        List<PackedAnswer> largeAnswers = new ArrayList<>();
        List<Answer> answers = new ArrayList<>();
        int byteCount = 0;
        for (PackedAnswer packed : frame.answers()) {
            if (format == FlagFormat.JSON && packed.getChanges().size() > FragmentedFrame.FRAGMENT_BYTES) {
                largeAnswers.add(packed);
                continue;
            }
            Answer answer = expandAnswer(packed);
            if (byteCount > 0 && byteCount + answer.getSerializedSize() > FRAME_SPLIT_BYTES) {
                output.accept(createMessage(serializer.apply(createFrame(batch, frame.cut(), answers)), frame.cut()));
                answers.clear();
                byteCount = 0;
            }
            answers.add(answer);
            byteCount += answer.getSerializedSize();
        }
        if (!answers.isEmpty()) {
            output.accept(createMessage(serializer.apply(createFrame(batch, frame.cut(), answers)), frame.cut()));
        }
        Cut cut = frame.cut();
        for (PackedAnswer packed : largeAnswers) {
            WatchFrame emptyFrame =
                    createFrame(batch, cut, List.of(copyHeader(packed).build()));
            output.accept(
                    new FragmentedFrame(emptyFrame, packed, bytes -> createMessage(bytes, cut)).encodeFirstFragment());
        }
    }

    /** Must be called in the order in which the frames are sent. */
    private WatchFrame createFrame(FrameBatch batch, Cut cut, List<Answer> answers) {
        WatchFrame.Builder frame = WatchFrame.newBuilder().addAllAnswers(answers);
        batch.getSentAtMs().ifPresent(frame::setSentAtMs);
        if (!sendsCutDeltas) {
            frame.addAllCut(cut.toList());
        } else if (!cut.hasSameSequences(previousCut)) {
            for (int partition = 0; partition < cut.getPartitionCount(); partition++) {
                frame.addCutDelta(cut.getSequence(partition) - previousCut.getSequence(partition));
            }
            previousCut = cut;
        }
        return frame.build();
    }

    /** {@code bytes} are the end of a frame. */
    private OutboundMessage createMessage(byte[] bytes, Cut cut) {
        int flagOffset = bytes.length - trailingByteCount - format.getByteCount();
        return new OutboundMessage(bytes, format, List.of(new Flag(flagOffset, cut)));
    }

    private static byte[] serializeForGrpc(WatchFrame frame) {
        int suffixByteCount = frame.hasError() ? 0 : PROTOBUF_SUFFIX.length;
        int payloadByteCount = frame.getSerializedSize() + suffixByteCount;
        byte[] bytes = allocateGrpcMessage(payloadByteCount);
        CodedOutputStream output = CodedOutputStream.newInstance(bytes, GRPC_PREFIX_BYTES, payloadByteCount);
        try {
            frame.writeTo(output);
            output.writeRawBytes(PROTOBUF_SUFFIX, 0, suffixByteCount);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes;
    }
}
