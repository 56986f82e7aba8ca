package com.dellwyn.skyline.server.replication.log;

import com.dellwyn.skyline.server.replication.Disk;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The content of one log entry. Once a command is on disk, the write-ahead log may drop its bytes from the heap. */
public final class Payload {
    public enum Kind {
        COMMAND(0),
        /** The empty entry with which a leader begins its term. */
        NEW_TERM(1),
        /** A serialized RaftMembers. */
        MEMBERS(2);

        /** The value on disk and on the wire. */
        public final byte code;

        Kind(int code) {
            this.code = (byte) code;
        }

        public static Kind fromCode(int code) {
            for (Kind kind : values()) {
                if (kind.code == code) {
                    return kind;
                }
            }
            throw new IllegalArgumentException("unknown log entry kind " + code);
        }
    }

    public final Kind kind;
    public final int length;
    final int checksum;
    public byte @Nullable [] cachedBytes;
    /** The log address of the first byte. See {@link SegmentFormat#toAddress}. */
    long address;

    public Payload(Kind kind, byte[] bytes) {
        this(kind, ByteBuffer.wrap(bytes));
        cachedBytes = bytes;
    }

    private Payload(Kind kind, ByteBuffer bytes) {
        this.kind = kind;
        length = bytes.remaining();
        checksum = Disk.computeChecksum(bytes);
    }

    /** Returns the payload that is stored at {@code address}. The bytes of a command are not copied. */
    static Payload fromLog(Kind kind, ByteBuffer bytes, long address) {
        Payload payload = new Payload(kind, bytes.duplicate());
        payload.address = address;
        if (kind != Kind.COMMAND) {
            payload.cachedBytes = new byte[payload.length];
            bytes.get(payload.cachedBytes);
        }
        return payload;
    }

    void evictBytes() {
        if (kind == Kind.COMMAND) {
            cachedBytes = null;
        }
    }
}
