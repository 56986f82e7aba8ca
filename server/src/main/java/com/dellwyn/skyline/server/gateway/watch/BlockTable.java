package com.dellwyn.skyline.server.gateway.watch;

import com.dellwyn.skyline.api.BlockDecoder;
import com.dellwyn.skyline.api.BlockReference;
import com.dellwyn.skyline.api.PackedAnswer;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The blocks that one client's {@link BlockDecoder} holds, so that a stream carries a block once for all its queries. Confined
 * to the session's event loop.
 */
final class BlockTable {
    /** The queries of a stream get a cut's blocks within one flush interval. */
    private static final long IDLE_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long MAX_AGE_NS = TimeUnit.SECONDS.toNanos(3);

    /** {@code block} is the part of some changes that starts at {@code offset}. */
    record Span(int offset, ByteString block) {}

    private IdentityHashMap<ByteString, Integer> indices = new IdentityHashMap<>(0);
    private int byteCount;
    private long firstUseNs;
    private long lastUseNs;

    /** Must precede the answers of each batch that is written. */
    void clearIfExpired(FrameBatch batch, long nowNs) {
        if (byteCount > 0 && (nowNs - lastUseNs > IDLE_TIMEOUT_NS || nowNs - firstUseNs > MAX_AGE_NS)) {
            indices = new IdentityHashMap<>(0);
            byteCount = 0;
            batch.clearBlocks();
        }
    }

    /** Replaces the {@code spans} of the changes of {@code answer} by references, and adds the new blocks to {@code batch}. */
    void replaceSpans(PackedAnswer.Builder answer, List<Span> spans, FrameBatch batch, long nowNs) {
        firstUseNs = byteCount == 0 ? nowNs : firstUseNs;
        lastUseNs = nowNs;
        ByteString changes = answer.getChanges();
        List<ByteString> ownParts = new ArrayList<>();
        int ownByteCount = 0;
        int offset = 0;
        for (Span span : spans) {
            int index = findOrAddBlock(span.block(), batch);
            if (index >= 0) {
                ownParts.add(changes.substring(offset, span.offset()));
                ownByteCount += span.offset() - offset;
                offset = span.offset() + span.block().size();
                answer.addBlockReferences(
                        BlockReference.newBuilder().setOffset(ownByteCount).setIndex(index));
            }
        }
        ownParts.add(changes.substring(offset));
        answer.setChanges(ByteString.copyFrom(ownParts));
    }

    /** Returns the index of {@code block}, or -1 if the table cannot hold it. */
    private int findOrAddBlock(ByteString block, FrameBatch batch) {
        int index = indices.getOrDefault(block, -1);
        if (index < 0
                && block.size() >= BlockDecoder.MIN_BLOCK_BYTES
                && block.size() <= BlockDecoder.MAX_TABLE_BYTES - byteCount) {
            index = indices.size();
            indices.put(block, index);
            byteCount += block.size();
            batch.addBlock(block);
        }
        return index;
    }
}
