package com.dellwyn.skyline.server.coordinator;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Member;
import com.dellwyn.skyline.api.PackedChanges;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.engine.zone.QueryParameters;
import com.dellwyn.skyline.server.model.Messages;
import com.dellwyn.skyline.server.model.Quantity;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * Serializes a {@link Member} with details straight from a {@link Candidate}. Building the message first takes a dozen
 * objects, which was 2% of the CPU time at the full load. See journal/tick-lengths.md.
 */
public final class MemberEncoder {
    /** Every field number is below 16. */
    private static final int DOUBLE_FIELD_BYTES = 1 + Double.BYTES;

    private static final int FIX_BYTES = 3 * DOUBLE_FIELD_BYTES;

    private MemberEncoder() {}

    /** Adds the upsert of {@code truck} for a query with {@code parameters} to {@code changes}. */
    static void addUpsert(PackedChanges changes, byte[] truck, double probability, QueryParameters parameters) {
        int idLength = TruckRecord.getIdLength(truck);
        if (parameters.includesDetails()) {
            changes.addDetailedUpsert(
                    truck, TruckRecord.ID_OFFSET, idLength, encodeMember(truck, probability, parameters.pickup()));
        } else {
            changes.addUpsert(truck, TruckRecord.ID_OFFSET, idLength, probability);
        }
    }

    public static byte[] encodeMember(byte[] truck, double probability, Point pickup) {
        int idLength = TruckRecord.getIdLength(truck);
        int equipmentLength = TruckRecord.getEquipmentLength(truck);
        long fixTimeMs = TruckRecord.getFixTimeMs(truck);
        ByteString labels = encodeLabels(truck);
        int truckByteCount = computeFieldBytes(idLength)
                + labels.size()
                + Criteria.COUNT * DOUBLE_FIELD_BYTES
                + CodedOutputStream.computeBoolSize(Truck.AVAILABLE_FIELD_NUMBER, true)
                + TruckRecord.getFixCount(truck) * computeFieldBytes(FIX_BYTES)
                + (equipmentLength == 0 ? 0 : computeFieldBytes(equipmentLength));
        byte[] member = new byte
                [computeFieldBytes(idLength)
                        + 2 * DOUBLE_FIELD_BYTES
                        + computeFieldBytes(truckByteCount)
                        + CodedOutputStream.computeInt64Size(Member.FIXES_OBSERVED_AT_MS_FIELD_NUMBER, fixTimeMs)];
        CodedOutputStream output = CodedOutputStream.newInstance(member);
        try {
            output.writeByteArray(Member.TRUCK_ID_FIELD_NUMBER, truck, TruckRecord.ID_OFFSET, idLength);
            output.writeDouble(Member.PROBABILITY_FIELD_NUMBER, probability);
            startMessage(output, Member.TRUCK_FIELD_NUMBER, truckByteCount);
            writeTruck(output, truck);
            output.writeRawBytes(labels);
            output.writeDouble(
                    Member.EXPECTED_DISTANCE_MILES_FIELD_NUMBER, Candidate.computeExpectedMiles(truck, pickup));
            output.writeInt64(Member.FIXES_OBSERVED_AT_MS_FIELD_NUMBER, fixTimeMs);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        output.checkNoSpaceLeft();
        return member;
    }

    /** Returns the last fields of a {@link Truck}. */
    private static ByteString encodeLabels(byte[] truck) {
        if (!TruckRecord.hasLabels(truck)) {
            return ByteString.EMPTY;
        }
        Truck.Builder labels = Truck.newBuilder();
        Messages.addLabels(truck, labels);
        return labels.build().toByteString();
    }

    private static void writeTruck(CodedOutputStream output, byte[] truck) throws IOException {
        long criteria = TruckRecord.getCriteria(truck);
        int idLength = TruckRecord.getIdLength(truck);
        output.writeByteArray(Truck.TRUCK_ID_FIELD_NUMBER, truck, TruckRecord.ID_OFFSET, idLength);
        output.writeDouble(Truck.PRICE_PER_MILE_FIELD_NUMBER, Quantity.PRICE.toDecimal(Criteria.getPrice(criteria)));
        output.writeDouble(Truck.RATING_FIELD_NUMBER, Quantity.RATING.toDecimal(Criteria.getRating(criteria)));
        output.writeDouble(Truck.HOURS_LEFT_FIELD_NUMBER, Quantity.HOURS.toDecimal(Criteria.getHours(criteria)));
        for (int index = 0; index < TruckRecord.getFixCount(truck); index++) {
            startMessage(output, Truck.FIXES_FIELD_NUMBER, FIX_BYTES);
            output.writeDouble(Fix.LAT_FIELD_NUMBER, Quantity.LATITUDE.toDecimal(TruckRecord.getLatE7(truck, index)));
            output.writeDouble(Fix.LON_FIELD_NUMBER, Quantity.LONGITUDE.toDecimal(TruckRecord.getLonE7(truck, index)));
            output.writeDouble(Fix.WEIGHT_FIELD_NUMBER, TruckRecord.getWeight(truck, index));
        }
        int equipmentLength = TruckRecord.getEquipmentLength(truck);
        if (equipmentLength > 0) {
            output.writeByteArray(
                    Truck.EQUIPMENT_FIELD_NUMBER, truck, TruckRecord.getEquipmentOffset(truck), equipmentLength);
        }
        output.writeBool(Truck.AVAILABLE_FIELD_NUMBER, true);
    }

    private static void startMessage(CodedOutputStream output, int fieldNumber, int byteCount) throws IOException {
        output.writeTag(fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED);
        output.writeUInt32NoTag(byteCount);
    }

    private static int computeFieldBytes(int contentByteCount) {
        return 1 + CodedOutputStream.computeUInt32SizeNoTag(contentByteCount) + contentByteCount;
    }
}
