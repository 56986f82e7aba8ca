package com.dellwyn.skyline.server.gateway.watch;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.PackedAnswer;
import com.dellwyn.skyline.api.PackedFrame;
import com.dellwyn.skyline.api.PackedFrames;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.Status;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class MessageWriterTest implements ClientStream {
    private static final int LARGE_ANSWER_BYTES = 2 * MessageWriter.MAX_IMMEDIATE_BYTES;

    private final ByteArrayOutputStream written = new ByteArrayOutputStream();
    private final Queue<Runnable> polls = new ArrayDeque<>();
    private int windowBytes = Integer.MAX_VALUE;
    private boolean isCongested;
    private boolean congestsAfterWrite;
    private boolean isStale;
    private long nowNanos;
    private int writeCount;

    private final MessageWriter writer =
            new MessageWriter(new PackedEncoder(), this, _ -> isStale, () -> nowNanos, (task, _) -> polls.add(task));

    @Test
    void writesSmallFramesInOneMessage() throws Exception {
        writeAnswers(10, 0, 20);

        assertThat(writeCount).isEqualTo(1);
        assertThat(parseFrames())
                .extracting(PackedFrame::getCutDeltaList)
                .containsExactly(List.of(0L, 300L), List.of(1L, -1L), List.of(1L, -1L));
        assertThat(parseFrames()).noneMatch(PackedFrame::getStale);
    }

    @Test
    void decidesEachFlagWhenTheBytesBeforeItHaveLeft() throws Exception {
        congestsAfterWrite = true;
        writeAnswers(LARGE_ANSWER_BYTES, LARGE_ANSWER_BYTES, 10);
        runPoll();
        assertThat(writeCount).isEqualTo(1);

        isCongested = false;
        runPoll();
        assertThat(parseFrames()).hasSize(1);
        assertThat(writer.isReady()).isFalse();

        isStale = true;
        isCongested = false;
        congestsAfterWrite = false;
        runPoll();
        assertThat(parseFrames()).extracting(PackedFrame::getStale).containsExactly(false, true, true);
        assertThat(writer.isReady()).isTrue();
    }

    @Test
    void withholdsTheFlagOfASmallFrameThatExceedsTheWindow() throws Exception {
        windowBytes = 50;
        writeAnswers(100);
        assertThat(parseFrames()).isEmpty();

        isStale = true;
        windowBytes = 1;
        runPoll();
        assertThat(parseFrames()).extracting(PackedFrame::getStale).containsExactly(true);
    }

    @Test
    void queuesFramesAsStaleWhileTheSocketStaysCongested() throws Exception {
        isCongested = true;
        assertThat(writer.isReady()).isFalse();

        nowNanos += MessageWriter.CONGESTION_TIMEOUT_NANOS;
        writeAnswers(10);
        isCongested = false;
        writeAnswers(10);
        assertThat(parseFrames()).extracting(PackedFrame::getStale).containsExactly(true, false);
    }

    @Test
    void completesItsMessagesAsStaleWhenClosed() throws Exception {
        windowBytes = 50;
        writeAnswers(100, 100);

        writer.close();
        assertThat(parseFrames()).extracting(PackedFrame::getStale).containsExactly(true, true);
    }

    @Override
    public int getWindowBytes() {
        return windowBytes;
    }

    @Override
    public boolean isCongested() {
        return isCongested;
    }

    @Override
    public void writeBytes(byte[] message, int startOffset, int endOffset) {
        written.write(message, startOffset, endOffset - startOffset);
        writeCount++;
        windowBytes = Math.max(0, windowBytes - (endOffset - startOffset));
        isCongested |= congestsAfterWrite;
    }

    @Override
    public void reset() {}

    @Override
    public void abort(Status status) {}

    private void runPoll() {
        polls.remove().run();
    }

    /** Writes one batch with a frame for each of {@code answerByteCounts}. */
    private void writeAnswers(int... answerByteCounts) {
        FrameBatch batch =
                new FrameBatch(new FreshnessMonitor(CompletableFuture::new, () -> nowNanos), OptionalLong.empty());
        for (int index = 0; index < answerByteCounts.length; index++) {
            batch.addAnswer(
                    new Cut(new long[] {index, 300 - index}),
                    PackedAnswer.newBuilder()
                            .setChanges(ByteString.copyFrom(new byte[answerByteCounts[index]]))
                            .build());
        }
        assertThat(writer.isReady()).isTrue();
        writer.write(batch);
    }

    /** Returns the frames of the messages that are complete. */
    private List<PackedFrame> parseFrames() throws InvalidProtocolBufferException {
        List<PackedFrame> frames = new ArrayList<>();
        ByteBuffer bytes = ByteBuffer.wrap(written.toByteArray());
        while (bytes.hasRemaining()) {
            int payloadByteCount = bytes.position(bytes.position() + 1).getInt();
            if (payloadByteCount > bytes.remaining()) {
                break;
            }
            frames.addAll(PackedFrames.parseFrom(ByteString.copyFrom(bytes, payloadByteCount))
                    .getFramesList());
        }
        return frames;
    }
}
