package com.dellwyn.skyline.server.gateway.watch;

import com.dellwyn.skyline.api.BlockReference;
import com.dellwyn.skyline.api.PackedAnswer;
import com.dellwyn.skyline.api.PackedChanges;
import com.dellwyn.skyline.api.PackedFrame;
import com.dellwyn.skyline.api.PackedFrames;
import com.dellwyn.skyline.server.gateway.watch.OutboundMessage.Flag;
import com.dellwyn.skyline.server.gateway.watch.OutboundMessage.FlagFormat;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Encodes {@link PackedFrames}. Generated code would write {@code stale} before the answers, and omit false. */
public final class PackedEncoder extends MessageEncoder {
    /** Every field number is below 16. */
    private static final int TAG_BYTES = 1;

    private record SizedFrame(FrameBatch.Frame frame, Cut previousCut, int cutDeltaByteCount, int byteCount) {}

    private final boolean serializesDetails;
    private Cut previousCut = Cut.EMPTY;

    /** For a client that accepts {@code PackedDetails}. */
    public PackedEncoder() {
        this(false);
    }

    public PackedEncoder(boolean serializesDetails) {
        this.serializesDetails = serializesDetails;
    }

    @Override
    void encodeBatch(FrameBatch batch, int maxSharedBytes, Consumer<OutboundMessage> output) {
        List<SizedFrame> frames = new ArrayList<>(batch.getFrames().size());
        for (FrameBatch.Frame frame : batch.getFrames()) {
            if (serializesDetails) {
                frame.answers().replaceAll(PackedEncoder::serializeDetails);
            }
            frames.add(measureFrame(frame, previousCut));
            previousCut = frame.cut();
        }
        PackedFrames header = batch.createHeader(true);
        if (frames.isEmpty() || GRPC_PREFIX_BYTES + computePayloadBytes(header, frames) <= maxSharedBytes) {
            output.accept(encodeMessage(header, frames));
            return;
        }
        for (int index = 0; index < frames.size(); index++) {
            output.accept(encodeMessage(index == 0 ? header : batch.createHeader(false), List.of(frames.get(index))));
        }
    }

    static PackedAnswer serializeDetails(PackedAnswer answer) {
        PackedAnswer.Builder result = answer.toBuilder();
        ByteString changes = ByteString.EMPTY;
        int offset = 0;
        for (BlockReference.Builder reference : result.getBlockReferencesBuilderList()) {
            changes = changes.concat(
                    PackedChanges.serializeDetails(answer.getChanges().substring(offset, reference.getOffset())));
            offset = reference.getOffset();
            reference.setOffset(changes.size());
        }
        return result.setChanges(changes.concat(
                        PackedChanges.serializeDetails(answer.getChanges().substring(offset))))
                .build();
    }

    private static SizedFrame measureFrame(FrameBatch.Frame frame, Cut previousCut) {
        Cut cut = frame.cut();
        int cutDeltaByteCount = 0;
        if (!cut.hasSameSequences(previousCut)) {
            for (int partition = 0; partition < cut.getPartitionCount(); partition++) {
                cutDeltaByteCount += CodedOutputStream.computeSInt64SizeNoTag(
                        cut.getSequence(partition) - previousCut.getSequence(partition));
            }
        }
        int byteCount = (cutDeltaByteCount == 0 ? 0 : computeFieldBytes(cutDeltaByteCount))
                + TAG_BYTES
                + FlagFormat.PROTOBUF.getByteCount();
        for (PackedAnswer answer : frame.answers()) {
            byteCount += computeFieldBytes(answer.getSerializedSize());
        }
        return new SizedFrame(frame, previousCut, cutDeltaByteCount, byteCount);
    }

    private static int computePayloadBytes(PackedFrames header, List<SizedFrame> frames) {
        int byteCount = header.getSerializedSize();
        for (SizedFrame frame : frames) {
            byteCount += computeFieldBytes(frame.byteCount());
        }
        return byteCount;
    }

    private static int computeFieldBytes(int contentByteCount) {
        return TAG_BYTES + CodedOutputStream.computeUInt32SizeNoTag(contentByteCount) + contentByteCount;
    }

    private static OutboundMessage encodeMessage(PackedFrames header, List<SizedFrame> frames) {
        int payloadByteCount = computePayloadBytes(header, frames);
        byte[] bytes = allocateGrpcMessage(payloadByteCount);
        CodedOutputStream output = CodedOutputStream.newInstance(bytes, GRPC_PREFIX_BYTES, payloadByteCount);
        List<Flag> flags = new ArrayList<>(frames.size());
        try {
            header.writeTo(output);
            for (SizedFrame frame : frames) {
                writeFrame(output, frame);
                int endOffset = GRPC_PREFIX_BYTES + output.getTotalBytesWritten();
                flags.add(new Flag(
                        endOffset - FlagFormat.PROTOBUF.getByteCount(),
                        frame.frame().cut()));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        output.checkNoSpaceLeft();
        return new OutboundMessage(bytes, FlagFormat.PROTOBUF, flags);
    }

    private static void writeFrame(CodedOutputStream output, SizedFrame sized) throws IOException {
        output.writeTag(PackedFrames.FRAMES_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
        output.writeUInt32NoTag(sized.byteCount());
        if (sized.cutDeltaByteCount() > 0) {
            Cut cut = sized.frame().cut();
            output.writeTag(PackedFrame.CUT_DELTA_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
            output.writeUInt32NoTag(sized.cutDeltaByteCount());
            for (int partition = 0; partition < cut.getPartitionCount(); partition++) {
                output.writeSInt64NoTag(
                        cut.getSequence(partition) - sized.previousCut().getSequence(partition));
            }
        }
        for (PackedAnswer answer : sized.frame().answers()) {
            output.writeMessage(PackedFrame.ANSWERS_FIELD_NUMBER, answer);
        }
        output.writeBool(PackedFrame.STALE_FIELD_NUMBER, true);
    }
}
