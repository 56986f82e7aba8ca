package com.dellwyn.skyline.server.gateway.watch;

import java.util.List;
import java.util.function.Predicate;

/** An encoded message whose stale flags have a fixed width, so that they can be set just before the socket write. */
@SuppressWarnings("ArrayRecordComponent")
record OutboundMessage(byte[] bytes, FlagFormat format, List<Flag> flags) {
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
