package com.dellwyn.skyline.server.gateway.watch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Member;
import com.dellwyn.skyline.api.PackedAnswer;
import com.dellwyn.skyline.api.PackedChanges;
import com.dellwyn.skyline.api.PackedFrame;
import com.dellwyn.skyline.api.PackedFrames;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.api.WatchFrame;
import com.dellwyn.skyline.server.gateway.json.JsonWriter;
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
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MessageWriterTest implements ClientStream {
    private static final int LARGE_ANSWER_BYTES = 2 * MessageWriter.MAX_IMMEDIATE_BYTES;

    private final ByteArrayOutputStream written = new ByteArrayOutputStream();
    private final Queue<Runnable> polls = new ArrayDeque<>();
    private int windowBytes = Integer.MAX_VALUE;
    private int socketWindowBytes = Integer.MAX_VALUE;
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
    void withholdsTheFlagOfASmallFrameThatExceedsTheSocketWindow() throws Exception {
        socketWindowBytes = 50;
        congestsAfterWrite = true;
        writeAnswers(100);
        assertThat(parseFrames()).isEmpty();

        isStale = true;
        isCongested = false;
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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fragmentsOfALargeJsonAnswerEqualItsWholeEncoding(boolean isReset) {
        PackedAnswer answer = createMixedAnswer(isReset);
        MessageWriter jsonWriter = writeJsonAnswer(answer);
        while (!jsonWriter.isReady()) {
            int previousByteCount = written.size();
            runPoll();
            assertThat(written.size() - previousByteCount).isLessThan(8 * FragmentedFrame.FRAGMENT_BYTES);
        }

        WatchFrame expected = WatchFrame.newBuilder()
                .addCut(7)
                .addAnswers(PlainEncoder.expandAnswer(answer))
                .setSentAtMs(3)
                .build();
        assertThat(written.toString(UTF_8)).isEqualTo(new String(JsonWriter.encodeMessage(expected), UTF_8));
        assertThat(writeCount).isGreaterThan(10);
    }

    @Test
    void encodesLittleOfALargeJsonAnswerThatIsNotRead() {
        congestsAfterWrite = true;
        PackedAnswer answer = createMixedAnswer(true);
        MessageWriter jsonWriter = writeJsonAnswer(answer);
        for (;
                nowNanos < 6 * MessageWriter.CONGESTION_TIMEOUT_NANOS;
                nowNanos += MessageWriter.CONGESTION_TIMEOUT_NANOS / 8) {
            runPoll();
        }
        assertThat(jsonWriter.getUnsentByteCount())
                .isGreaterThan(answer.getChanges().size());

        jsonWriter.close();
        assertThat(writeCount)
                .as("the start, and a fragment after 1, 2 and 4 timeouts")
                .isEqualTo(4);
    }

    @Override
    public int getWindowBytes() {
        return windowBytes;
    }

    @Override
    public int getSocketWindowBytes() {
        return isCongested ? 0 : socketWindowBytes;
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

    /** Returns changes of every kind, in which most trucks occur more than once. */
    private static PackedAnswer createMixedAnswer(boolean isReset) {
        SplittableRandom random = new SplittableRandom(1);
        PackedChanges changes = new PackedChanges();
        for (int count = 0; count < 40_000; count++) {
            String truckId = "\"tr\u00fcck\"" + random.nextInt(20_000);
            byte[] id = truckId.getBytes(UTF_8);
            switch (random.nextInt(4)) {
                case 0 -> changes.addRemoval(id, 0, id.length);
                case 1 -> changes.addUpsert(id, 0, id.length, 1);
                case 2 -> changes.addUpsert(id, 0, id.length, random.nextDouble());
                default ->
                    changes.addDetailedUpsert(
                            id,
                            0,
                            id.length,
                            Member.newBuilder()
                                    .setTruckId(truckId)
                                    .setTruck(Truck.newBuilder().setRating(4))
                                    .build()
                                    .toByteArray());
            }
        }
        return PackedAnswer.newBuilder()
                .setQueryId("q")
                .setRevision(2)
                .setReset(isReset)
                .setResumeToken("token")
                .setChanges(changes.drain())
                .build();
    }

    private MessageWriter writeJsonAnswer(PackedAnswer answer) {
        MessageWriter jsonWriter = new MessageWriter(
                PlainEncoder.createForJson(false), this, _ -> isStale, () -> nowNanos, (task, _) -> polls.add(task));
        FrameBatch batch = new FrameBatch(
                new FreshnessMonitor(CompletableFuture::new, () -> nowNanos, () -> 0), OptionalLong.of(3));
        batch.addAnswer(new Cut(new long[] {7}), answer);
        assertThat(jsonWriter.isReady()).isTrue();
        jsonWriter.write(batch);
        return jsonWriter;
    }

    private void runPoll() {
        polls.remove().run();
    }

    /** Writes one batch with a frame for each of {@code answerByteCounts}. */
    private void writeAnswers(int... answerByteCounts) {
        FrameBatch batch = new FrameBatch(
                new FreshnessMonitor(CompletableFuture::new, () -> nowNanos, () -> 0), OptionalLong.empty());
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
