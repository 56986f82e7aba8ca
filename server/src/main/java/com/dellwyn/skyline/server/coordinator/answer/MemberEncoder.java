package com.dellwyn.skyline.server.coordinator.answer;

import com.dellwyn.skyline.api.PackedChanges;
import com.dellwyn.skyline.api.PackedDetails;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.engine.zone.QueryParameters;
import com.dellwyn.skyline.server.model.Messages;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Encodes the upserts of answers straight from a {@link Candidate}. */
public final class MemberEncoder {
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
        long criteria = TruckRecord.getCriteria(truck);
        int fixCount = TruckRecord.getFixCount(truck);
        try {
            PackedDetails details = new PackedDetails(
                    probability, Candidate.computeExpectedMiles(truck, pickup), fixCount, encodeLabels(truck));
            details.setState(
                    Criteria.getPrice(criteria),
                    Criteria.getRating(criteria),
                    Criteria.getHours(criteria),
                    TruckRecord.getFixTimeMs(truck),
                    fixCount);
            for (int index = 0; index < fixCount; index++) {
                details.addFix(
                        TruckRecord.getLatE7(truck, index),
                        TruckRecord.getLonE7(truck, index),
                        TruckRecord.getWeight(truck, index));
            }
            return details.finishMember();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns a serialized {@link Truck} with the equipment, the carrier and the tags. */
    private static ByteString encodeLabels(byte[] truck) {
        boolean hasEquipment = TruckRecord.getEquipmentLength(truck) > 0;
        if (!hasEquipment && !TruckRecord.hasLabels(truck)) {
            return ByteString.EMPTY;
        }
        Truck.Builder labels = Truck.newBuilder();
        if (hasEquipment) {
            labels.setEquipment(TruckRecord.getEquipment(truck));
        }
        Messages.addLabels(truck, labels);
        return labels.build().toByteString();
    }
}
