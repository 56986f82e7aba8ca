package com.dellwyn.skyline.bench.history;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.api.Update;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;

/**
 * A lossless encoding of updates and trucks, in which a fix takes about 8 bytes instead of protobuf's 29. The fixes come
 * first, then the protobuf encoding of the other fields. A number that is a whole multiple of its unit is a varint: its
 * difference from the same number of the previous fix.
 */
public final class PackedRecords {
    private static final double UNITS_PER_DEGREE = 1e7;
    private static final double UNITS_PER_WEIGHT = 1e2;
    private static final int MAX_FIX_BYTES = 3 * (1 + Double.BYTES);

    private PackedRecords() {}

    public static ByteString packUpdate(Update update) {
        return packMessage(
                update.getFixesList(), update.toBuilder().clearFixes().build());
    }

    public static Update unpackUpdate(ByteString packed) {
        Update.Builder update = Update.newBuilder();
        unpackMessage(packed, update::addFixes, update);
        return update.build();
    }

    static ByteString packTruck(Truck truck) {
        return packMessage(truck.getFixesList(), truck.toBuilder().clearFixes().build());
    }

    static Truck unpackTruck(ByteString packed) {
        Truck.Builder truck = Truck.newBuilder();
        unpackMessage(packed, truck::addFixes, truck);
        return truck.build();
    }

    private static ByteString packMessage(List<Fix> fixes, MessageLite otherFields) {
        byte[] buffer = new byte[Long.BYTES + MAX_FIX_BYTES * fixes.size() + otherFields.getSerializedSize()];
        CodedOutputStream output = CodedOutputStream.newInstance(buffer);
        var lat = new NumberCodec(UNITS_PER_DEGREE);
        var lon = new NumberCodec(UNITS_PER_DEGREE);
        var weight = new NumberCodec(UNITS_PER_WEIGHT);
        try {
            output.writeUInt32NoTag(fixes.size());
            for (Fix fix : fixes) {
                lat.writeNumber(fix.hasLat(), fix.getLat(), output);
                lon.writeNumber(fix.hasLon(), fix.getLon(), output);
                weight.writeNumber(fix.hasWeight(), fix.getWeight(), output);
            }
            otherFields.writeTo(output);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return ByteString.copyFrom(buffer, 0, output.getTotalBytesWritten());
    }

    private static void unpackMessage(ByteString packed, Consumer<Fix> fixes, MessageLite.Builder otherFields) {
        CodedInputStream input = packed.newCodedInput();
        var lat = new NumberCodec(UNITS_PER_DEGREE);
        var lon = new NumberCodec(UNITS_PER_DEGREE);
        var weight = new NumberCodec(UNITS_PER_WEIGHT);
        try {
            for (int fixCount = input.readUInt32(); fixCount > 0; fixCount--) {
                Fix.Builder fix = Fix.newBuilder();
                lat.readNumber(input, fix::setLat);
                lon.readNumber(input, fix::setLon);
                weight.readNumber(input, fix::setWeight);
                fixes.accept(fix.build());
            }
            otherFields.mergeFrom(input);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** One field of consecutive fixes. */
    private static final class NumberCodec {
        private static final long ABSENT_CODE = 0;
        private static final long DOUBLE_CODE = 1;
        private static final long FIRST_DIFFERENCE_CODE = 2;

        private final double unitsPerOne;
        private long previousUnits;

        NumberCodec(double unitsPerOne) {
            this.unitsPerOne = unitsPerOne;
        }

        void writeNumber(boolean isPresent, double value, CodedOutputStream output) throws IOException {
            int units = (int) Math.rint(value * unitsPerOne);
            if (!isPresent) {
                output.writeUInt64NoTag(ABSENT_CODE);
            } else if (Double.compare(units / unitsPerOne, value) != 0) {
                output.writeUInt64NoTag(DOUBLE_CODE);
                output.writeDoubleNoTag(value);
            } else {
                output.writeUInt64NoTag(
                        FIRST_DIFFERENCE_CODE + CodedOutputStream.encodeZigZag64(units - previousUnits));
                previousUnits = units;
            }
        }

        void readNumber(CodedInputStream input, DoubleConsumer setter) throws IOException {
            long code = input.readUInt64();
            if (code == DOUBLE_CODE) {
                setter.accept(input.readDouble());
            } else if (code != ABSENT_CODE) {
                previousUnits += CodedInputStream.decodeZigZag64(code - FIRST_DIFFERENCE_CODE);
                setter.accept(previousUnits / unitsPerOne);
            }
        }
    }
}
