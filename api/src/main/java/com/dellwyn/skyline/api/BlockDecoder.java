package com.dellwyn.skyline.api;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;

/** Restores the changes of a WatchPacked stream whose queries share blocks. Not thread-safe. */
public final class BlockDecoder {
    /** A call with this header, whose value is {@link #HEADER_VALUE}, may get blocks. */
    public static final String HEADER_NAME = "skyline-accept-blocks";

    public static final String HEADER_VALUE = "1";

    /** A stream's table never exceeds this size. */
    public static final int MAX_TABLE_BYTES = 32 << 20;

    /** Every block has at least this size. */
    public static final int MIN_BLOCK_BYTES = 64;

    private final List<ByteString> blocks = new ArrayList<>();
    private long tableByteCount;

    /** Must be called for each message, before its answers are expanded. Throws IllegalArgumentException past a limit. */
    public void addBlocks(PackedFrames message) {
        if (message.getClearsBlocks()) {
            blocks.clear();
            tableByteCount = 0;
        }
        for (ByteString block : message.getBlocksList()) {
            if (block.size() < MIN_BLOCK_BYTES || block.size() > MAX_TABLE_BYTES - tableByteCount) {
                throw new IllegalArgumentException("blocks has an entry of %d bytes; expected %d to %d"
                        .formatted(block.size(), MIN_BLOCK_BYTES, MAX_TABLE_BYTES - tableByteCount));
            }
            blocks.add(block);
            tableByteCount += block.size();
        }
    }

    /** Returns {@code answer} with its blocks inserted, without a copy. Throws IllegalArgumentException for a bad reference. */
    public PackedAnswer expandAnswer(PackedAnswer answer) {
        if (answer.getBlockReferencesCount() == 0) {
            return answer;
        }
        ByteString ownChanges = answer.getChanges();
        List<ByteString> parts = new ArrayList<>();
        long byteCount = 0;
        int offset = 0;
        for (BlockReference reference : answer.getBlockReferencesList()) {
            requireInRange("offset", reference.getOffset(), offset, ownChanges.size());
            requireInRange("index", reference.getIndex(), 0, blocks.size() - 1);
            parts.add(ownChanges.substring(offset, reference.getOffset()));
            parts.add(blocks.get(reference.getIndex()));
            offset = reference.getOffset();
            byteCount += parts.get(parts.size() - 1).size();
            // An answer has each block at most once.
            requireInRange("expanded size", byteCount, 0, MAX_TABLE_BYTES);
        }
        parts.add(ownChanges.substring(offset));
        return answer.toBuilder()
                .clearBlockReferences()
                .setChanges(ByteString.copyFrom(parts))
                .build();
    }

    private static void requireInRange(String name, long value, int min, int max) {
        if (value < min || value > max) {
            throw new IllegalArgumentException(
                    "block_references has the %s %d; expected %d to %d".formatted(name, value, min, max));
        }
    }
}
