package com.dellwyn.skyline.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * A growable buffer of answer changes in the encoding of {@code PackedAnswer.changes}. Changes apply in order, so the
 * concatenation of two encodings is an encoding. A removal may name a truck that is not a member.
 *
 * <p>A change is a header byte, {@code kind << 6 | (id length - 1)}, then the UTF-8 truck id, then by kind: 0 (removal)
 * and 1 (upsert with probability 1) nothing; 2 (upsert) a little-endian double; 3 (upsert with details) a little-endian
 * 16-bit length and a {@link Member}, which is serialized or in the encoding of {@link PackedDetails}.
 */
public final class PackedChanges {
    private static final int REMOVAL = 0;
    private static final int CERTAIN = 1;
    private static final int PROBABLE = 2;
    private static final int DETAILED = 3;
    private static final int KIND_SHIFT = 6;
    private static final int INITIAL_CAPACITY = 256;
    private static final int RETAINED_CAPACITY = 1 << 18;

    /** Receives decoded changes. The id is {@code bytes[idOffset, idOffset + idLength)}, valid during the call. */
    public interface Visitor {
        void onRemoval(byte[] bytes, int idOffset, int idLength);

        void onUpsert(byte[] bytes, int idOffset, int idLength, double probability);

        void onDetailedUpsert(Member member);
    }

    private byte[] bytes = new byte[INITIAL_CAPACITY];
    private int size;

    public void addRemoval(byte[] id, int idOffset, int idLength) {
        addHeader(REMOVAL, id, idOffset, idLength, 0);
    }

    public void addUpsert(byte[] id, int idOffset, int idLength, double probability) {
        if (probability == 1) {
            addHeader(CERTAIN, id, idOffset, idLength, 0);
        } else {
            addHeader(PROBABLE, id, idOffset, idLength, Double.BYTES);
            wrap(bytes).putDouble(size, probability);
            size += Double.BYTES;
        }
    }

    /** Adds an upsert whose {@code member} is a {@link Member} in either encoding. */
    public void addDetailedUpsert(byte[] id, int idOffset, int idLength, byte[] member) {
        addHeader(DETAILED, id, idOffset, idLength, Short.BYTES + member.length);
        wrap(bytes).putShort(size, (short) member.length);
        System.arraycopy(member, 0, bytes, size + Short.BYTES, member.length);
        size += Short.BYTES + member.length;
    }

    /** Appends changes that are already encoded. */
    public void addAll(ByteString changes) {
        reserve(changes.size());
        changes.copyTo(bytes, size);
        size += changes.size();
    }

    public int getByteCount() {
        return size;
    }

    public void clear() {
        size = 0;
    }

    /** Returns the encoding and empties this buffer. A buffer that grew very large is released. */
    public ByteString drain() {
        ByteString changes = ByteString.copyFrom(bytes, 0, size);
        if (bytes.length > RETAINED_CAPACITY) {
            bytes = new byte[INITIAL_CAPACITY];
        }
        size = 0;
        return changes;
    }

    /** Returns equal changes in which every member with details is serialized. */
    public static ByteString serializeDetails(ByteString changes) {
        PackedChanges result = new PackedChanges();
        decode(changes, new Visitor() {
            @Override
            public void onRemoval(byte[] bytes, int idOffset, int idLength) {
                result.addRemoval(bytes, idOffset, idLength);
            }

            @Override
            public void onUpsert(byte[] bytes, int idOffset, int idLength, double probability) {
                result.addUpsert(bytes, idOffset, idLength, probability);
            }

            @Override
            public void onDetailedUpsert(Member member) {
                byte[] id = member.getTruckIdBytes().toByteArray();
                result.addDetailedUpsert(id, 0, id.length, member.toByteArray());
            }
        });
        return result.drain();
    }

    /** Like {@link #decode}, but allocates a truck id for each removal and a {@link Member} for each upsert. */
    public static void decodeMembers(ByteString changes, Consumer<String> onRemoval, Consumer<Member> onUpsert) {
        decode(changes, new Visitor() {
            @Override
            public void onRemoval(byte[] bytes, int idOffset, int idLength) {
                onRemoval.accept(new String(bytes, idOffset, idLength, StandardCharsets.UTF_8));
            }

            @Override
            public void onUpsert(byte[] bytes, int idOffset, int idLength, double probability) {
                onUpsert.accept(Member.newBuilder()
                        .setTruckId(new String(bytes, idOffset, idLength, StandardCharsets.UTF_8))
                        .setProbability(probability)
                        .build());
            }

            @Override
            public void onDetailedUpsert(Member member) {
                onUpsert.accept(member);
            }
        });
    }

    /** Passes each change to {@code visitor}, in order. Throws IllegalArgumentException at a malformed change. */
    public static void decode(ByteString changes, Visitor visitor) {
        byte[] bytes = changes.toByteArray();
        ByteBuffer buffer = wrap(bytes);
        while (buffer.hasRemaining()) {
            int header = Byte.toUnsignedInt(buffer.get());
            int idLength = getIdLength(header);
            int idOffset = skipBytes(buffer, idLength);
            switch (header >> KIND_SHIFT) {
                case REMOVAL -> visitor.onRemoval(bytes, idOffset, idLength);
                case CERTAIN -> visitor.onUpsert(bytes, idOffset, idLength, 1);
                case PROBABLE ->
                    visitor.onUpsert(bytes, idOffset, idLength, buffer.getDouble(skipBytes(buffer, Double.BYTES)));
                default -> visitor.onDetailedUpsert(readMember(bytes, idOffset, idLength, buffer));
            }
        }
    }

    /**
     * Passes the last change of each truck to one of the consumers, still encoded, in the order in which the trucks first
     * occur. Throws IllegalArgumentException if a change is cut short.
     */
    public static void splitLastChanges(
            ByteString changes, Consumer<ByteString> onRemoval, Consumer<ByteString> onUpsert) {
        byte[] bytes = changes.toByteArray();
        ByteBuffer buffer = wrap(bytes);
        ByteString flatChanges = UnsafeByteOperations.unsafeWrap(bytes);
        Map<ByteString, ByteString> changesById = new LinkedHashMap<>();
        while (buffer.hasRemaining()) {
            int header = Byte.toUnsignedInt(buffer.get());
            int idOffset = skipBytes(buffer, getIdLength(header));
            ByteString id = flatChanges.substring(idOffset, buffer.position());
            skipBytes(
                    buffer,
                    switch (header >> KIND_SHIFT) {
                        case PROBABLE -> Double.BYTES;
                        case DETAILED -> readMemberLength(buffer);
                        default -> 0;
                    });
            changesById.put(id, flatChanges.substring(idOffset - 1, buffer.position()));
        }
        for (ByteString change : changesById.values()) {
            (Byte.toUnsignedInt(change.byteAt(0)) >> KIND_SHIFT == REMOVAL ? onRemoval : onUpsert).accept(change);
        }
    }

    private static int getIdLength(int header) {
        return (header & ((1 << KIND_SHIFT) - 1)) + 1;
    }

    private static int readMemberLength(ByteBuffer buffer) {
        return Short.toUnsignedInt(buffer.getShort(skipBytes(buffer, Short.BYTES)));
    }

    private static Member readMember(byte[] bytes, int idOffset, int idLength, ByteBuffer buffer) {
        int length = readMemberLength(buffer);
        int offset = skipBytes(buffer, length);
        try {
            return PackedDetails.decodeMember(
                    new String(bytes, idOffset, idLength, StandardCharsets.UTF_8), bytes, offset, length);
        } catch (IOException e) {
            throw new IllegalArgumentException("changes hold a malformed member at offset " + offset, e);
        }
    }

    /** Returns the offset of the skipped bytes. */
    private static int skipBytes(ByteBuffer buffer, int byteCount) {
        int offset = buffer.position();
        if (byteCount > buffer.remaining()) {
            throw new IllegalArgumentException(
                    "changes end inside the value of " + byteCount + " bytes at offset " + offset);
        }
        buffer.position(offset + byteCount);
        return offset;
    }

    private void addHeader(int kind, byte[] id, int idOffset, int idLength, int bodyLength) {
        reserve(1 + idLength + bodyLength);
        bytes[size] = (byte) (kind << KIND_SHIFT | (idLength - 1));
        System.arraycopy(id, idOffset, bytes, size + 1, idLength);
        size += 1 + idLength;
    }

    private void reserve(int byteCount) {
        if (size + byteCount > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, size + byteCount));
        }
    }

    private static ByteBuffer wrap(byte[] bytes) {
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }
}
