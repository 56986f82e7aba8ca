package com.dellwyn.skyline.server.gateway.watch;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An encoded message whose stale flags have a fixed width, so that they can be set just before the socket write.
 *
 * @param continuation the rest of the message, if {@code bytes} are only a fragment. Such a fragment has no flag.
 */
@SuppressWarnings("ArrayRecordComponent")
record OutboundMessage(
        byte[] bytes,
        FlagFormat format,
        List<Flag> flags,
        @Nullable Continuation continuation) {
    /** The part of a message that is not yet encoded. */
    interface Continuation {
        /** Returns the size of the data that it holds. */
        int getByteCount();

        OutboundMessage encodeNextFragment();
    }

    /** The two values of a flag, with one character per byte. */
    enum FlagFormat {
        PROTOBUF("\1", "\0"),
        JSON("true ", "false");

        private final String staleValue;
        private final String freshValue;

        FlagFormat(String staleValue, String freshValue) {
            this.staleValue = staleValue;
            this.freshValue = freshValue;
        }

        int getByteCount() {
            return staleValue.length();
        }
    }

    /** The value of {@code stale} for {@code cut} starts at {@code offset}. */
    record Flag(int offset, Cut cut) {}

    OutboundMessage(byte[] bytes, FlagFormat format, List<Flag> flags) {
        this(bytes, format, flags, null);
    }

    static OutboundMessage createFragment(byte[] bytes, Continuation continuation) {
        return new OutboundMessage(bytes, FlagFormat.JSON, List.of(), continuation);
    }

    /** Returns the bytes that this message holds, encoded or not. */
    long countBytes() {
        return bytes.length + (continuation == null ? 0L : continuation.getByteCount());
    }

    /** Returns the offset of the first flag, or the length if there is none. */
    int getTailOffset() {
        return flags.isEmpty() ? bytes.length : flags.getFirst().offset();
    }

    void setFlags(Predicate<Cut> isStale) {
        for (Flag flag : flags) {
            String value = isStale.test(flag.cut()) ? format.staleValue : format.freshValue;
            for (int index = 0; index < value.length(); index++) {
                bytes[flag.offset() + index] = (byte) value.charAt(index);
            }
        }
    }
}
