package com.dellwyn.skyline.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.Arrays;

/**
 * Encodes one {@link Member} with details in stored units, which takes under a third of its size in protobuf.
 *
 * <p>Layout: a zero byte, with which no protobuf message begins; the probability as a decimal; the expected distance as a
 * double; varints of the price in thousandths, the rating and the hours in hundredths, the time of the fixes and their count; per
 * fix its latitude and longitude minus those of the previous fix, as ZigZag varints in 1e-7 degrees, and its weight as a decimal;
 * and a serialized {@link Truck} with the equipment, the carrier and the tags. A decimal is a varint of hundredths, or a zero byte
 * and a double. Doubles are little-endian.
 */
public final class PackedDetails {
    /** A WatchPacked call with this header, whose value is {@link #HEADER_VALUE}, gets its members in this encoding. */
    public static final String HEADER_NAME = "skyline-accept-packed-details";

    public static final String HEADER_VALUE = "1";

    private static final double UNITS_PER_DOLLAR = 1e3;
    private static final double HUNDREDTHS_PER_ONE = 1e2;
    private static final double UNITS_PER_DEGREE = 1e7;
    private static final int MAX_HEADER_BYTES = 48;
    private static final int MAX_FIX_BYTES = 19;

    private final byte[] bytes;
    private final CodedOutputStream output;
    private final ByteString labels;
    private long previousLatE7;
    private long previousLonE7;

    /** The other methods must follow in their order, with one {@link #addFix} per fix. {@code labels} is the serialized truck. */
    public PackedDetails(double probability, double expectedMiles, int fixCount, ByteString labels) throws IOException {
        this.labels = labels;
        bytes = new byte[MAX_HEADER_BYTES + fixCount * MAX_FIX_BYTES + labels.size()];
        output = CodedOutputStream.newInstance(bytes);
        output.write((byte) 0);
        writeDecimal(probability);
        output.writeDoubleNoTag(expectedMiles);
    }

    public void setState(int price, int rating, int hours, long fixTimeMs, int fixCount) throws IOException {
        output.writeUInt32NoTag(price);
        output.writeUInt32NoTag(rating);
        output.writeUInt32NoTag(hours);
        output.writeInt64NoTag(fixTimeMs);
        output.writeUInt32NoTag(fixCount);
    }

    public void addFix(int latE7, int lonE7, double weight) throws IOException {
        output.writeSInt64NoTag(latE7 - previousLatE7);
        output.writeSInt64NoTag(lonE7 - previousLonE7);
        writeDecimal(weight);
        previousLatE7 = latE7;
        previousLonE7 = lonE7;
    }

    public byte[] finishMember() throws IOException {
        output.writeRawBytes(labels);
        return Arrays.copyOf(bytes, output.getTotalBytesWritten());
    }

    /** Decodes a member in this encoding or in protobuf. */
    static Member decodeMember(String truckId, byte[] bytes, int offset, int length) throws IOException {
        if (length == 0 || bytes[offset] != 0) {
            return Member.parser().parseFrom(bytes, offset, length);
        }
        CodedInputStream input = CodedInputStream.newInstance(bytes, offset + 1, length - 1);
        Member.Builder member = Member.newBuilder()
                .setTruckId(truckId)
                .setProbability(readDecimal(input))
                .setExpectedDistanceMiles(input.readDouble());
        Truck.Builder truck = Truck.newBuilder()
                .setTruckId(truckId)
                .setPricePerMile(input.readUInt32() / UNITS_PER_DOLLAR)
                .setRating(input.readUInt32() / HUNDREDTHS_PER_ONE)
                .setHoursLeft(input.readUInt32() / HUNDREDTHS_PER_ONE)
                .setAvailable(true);
        member.setFixesObservedAtMs(input.readInt64());
        long latE7 = 0;
        long lonE7 = 0;
        for (int fixCount = input.readUInt32(); fixCount > 0; fixCount--) {
            latE7 += input.readSInt64();
            lonE7 += input.readSInt64();
            truck.addFixes(Fix.newBuilder()
                    .setLat(latE7 / UNITS_PER_DEGREE)
                    .setLon(lonE7 / UNITS_PER_DEGREE)
                    .setWeight(readDecimal(input)));
        }
        return member.setTruck(truck.mergeFrom(input)).build();
    }

    private void writeDecimal(double value) throws IOException {
        int hundredths = (int) Math.rint(value * HUNDREDTHS_PER_ONE);
        if (hundredths > 0 && hundredths / HUNDREDTHS_PER_ONE == value) {
            output.writeUInt32NoTag(hundredths);
        } else {
            output.write((byte) 0);
            output.writeDoubleNoTag(value);
        }
    }

    private static double readDecimal(CodedInputStream input) throws IOException {
        int hundredths = input.readUInt32();
        return hundredths == 0 ? input.readDouble() : hundredths / HUNDREDTHS_PER_ONE;
    }
}
