package com.dellwyn.skyline.server.gateway.watch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.api.BlockDecoder;
import com.dellwyn.skyline.api.BlockReference;
import com.dellwyn.skyline.api.PackedAnswer;
import com.dellwyn.skyline.api.PackedFrames;
import com.dellwyn.skyline.server.fuzz.Fuzz;
import com.dellwyn.skyline.server.proto.QueryDelta;
import com.dellwyn.skyline.server.proto.ZoneFrame;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Leads a zone's blocks through the table, the encoder and the client's decoder. */
class BlockTableTest {
    private static final int BLOCK_COUNT = 6;

    private final FreshnessMonitor freshness = new FreshnessMonitor(CompletableFuture::new, () -> 0, () -> 0);
    private final Map<String, ByteString> expected = new HashMap<>();

    @Test
    void clientRestoresTheChangesFromFewerBytes() {
        Fuzz.runSeeds(50, random -> {
            BlockTable table = new BlockTable();
            BlockDecoder decoder = new BlockDecoder();
            ZoneFrame frame = createFrame(random);
            long nowNs = 0;
            for (int step = 0; step < 20; step++) {
                nowNs += TimeUnit.MILLISECONDS.toNanos(random.nextInt(600));
                frame = random.nextBoolean() ? frame : createFrame(random);
                List<byte[]> messages = encodeBatch(table, frame, 40, nowNs, random);
                Map<String, ByteString> decoded = new HashMap<>();
                for (byte[] message : messages) {
                    decodeMessage(decoder, message, decoded);
                }
                assertThat(decoded.equals(expected)).isTrue();
                assertThat(messages.stream().mapToInt(message -> message.length).sum())
                        .isLessThan(expected.values().stream()
                                        .mapToInt(ByteString::size)
                                        .sum()
                                / 2);
            }
        });
    }

    @Test
    void answerCannotExpandBeyondTheSizeOfATable() {
        BlockDecoder decoder = new BlockDecoder();
        decoder.addBlocks(PackedFrames.newBuilder()
                .addBlocks(ByteString.copyFrom(new byte[1 << 20]))
                .build());
        PackedAnswer answer = PackedAnswer.newBuilder()
                .addAllBlockReferences(Collections.nCopies(33, BlockReference.getDefaultInstance()))
                .build();

        assertThatThrownBy(() -> decoder.expandAnswer(answer)).hasMessageContaining("expanded size");
    }

    @Test
    void corruptMessageIsRefusedWithItsFieldOrDecodes() {
        AtomicInteger refusedCount = new AtomicInteger();
        Fuzz.runSeeds(3_000, random -> {
            byte[] message = encodeBatch(new BlockTable(), createFrame(random), 20, 0, random)
                    .getFirst();
            try {
                decodeMessage(new BlockDecoder(), Fuzz.corruptBytes(message, random), new HashMap<>());
            } catch (InvalidProtocolBufferException e) {
                // The message did not reach the decoder.
            } catch (IllegalArgumentException e) {
                assertThat(e).hasMessageMatching("(blocks|block_references) has .*; expected .*");
                refusedCount.incrementAndGet();
            }
        });
        assertThat(refusedCount).hasValueGreaterThan(10);
    }

    /** The first block is too small for the table. */
    private static ZoneFrame createFrame(Random random) {
        ZoneFrame.Builder frame = ZoneFrame.newBuilder().addBlocks(createBytes(10, random));
        while (frame.getBlocksCount() < BLOCK_COUNT) {
            frame.addBlocks(createBytes(random.nextInt(100, 300), random));
        }
        return frame.build();
    }

    private static ByteString createBytes(int byteCount, Random random) {
        byte[] bytes = new byte[byteCount];
        random.nextBytes(bytes);
        return ByteString.copyFrom(bytes);
    }

    private List<byte[]> encodeBatch(BlockTable table, ZoneFrame frame, int queryCount, long nowNs, Random random) {
        expected.clear();
        FrameBatch batch = new FrameBatch(freshness, OptionalLong.of(1));
        table.clearIfExpired(batch, nowNs);
        for (int index = 0; index < queryCount; index++) {
            QueryDelta.Builder delta = QueryDelta.newBuilder().setChanges(createBytes(random.nextInt(20), random));
            random.ints(random.nextInt(4), 0, BLOCK_COUNT).forEach(delta::addLeadingBlocks);
            random.ints(random.nextInt(4), 0, BLOCK_COUNT).forEach(delta::addTrailingBlocks);
            List<ByteString> parts = new ArrayList<>();
            delta.getLeadingBlocksList().forEach(block -> parts.add(frame.getBlocks(block)));
            parts.add(delta.getChanges());
            delta.getTrailingBlocksList().forEach(block -> parts.add(frame.getBlocks(block)));
            expected.put("q" + index, ByteString.copyFrom(parts));

            ResolvedDelta resolved = ResolvedDelta.resolveBlocks(delta.build(), frame);
            PackedAnswer.Builder answer =
                    PackedAnswer.newBuilder().setQueryId("q" + index).setChanges(resolved.changes());
            table.replaceSpans(answer, resolved.spans(), batch, nowNs);
            batch.addAnswer(new Cut(new long[] {random.nextInt(3)}), answer.build());
        }
        List<byte[]> messages = new ArrayList<>();
        new PackedEncoder()
                .encodeBatch(
                        batch,
                        random.nextBoolean() ? 100 : 100_000,
                        message -> messages.add(Arrays.copyOfRange(
                                message.bytes(), MessageEncoder.GRPC_PREFIX_BYTES, message.bytes().length)));
        return messages;
    }

    private static void decodeMessage(BlockDecoder decoder, byte[] bytes, Map<String, ByteString> changes)
            throws InvalidProtocolBufferException {
        PackedFrames message = PackedFrames.parseFrom(bytes);
        decoder.addBlocks(message);
        message.getFramesList().stream()
                .flatMap(frame -> frame.getAnswersList().stream())
                .forEach(answer -> changes.put(
                        answer.getQueryId(), decoder.expandAnswer(answer).getChanges()));
    }
}
