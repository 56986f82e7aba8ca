package com.dellwyn.skyline.server.model;

import com.dellwyn.skyline.engine.model.TruckRecord;
import com.google.protobuf.ByteString;

/** Records that have only the equipment, the carrier and the tags of a truck. Gateways estimate from them what a selector selects. */
public final class LabelSamples {
    /** The size of the sample of the whole fleet. */
    public static final int SAMPLE_SIZE = 256;

    private static final byte[] NO_BYTES = {};

    public static final ByteString UNLABELLED = ByteString.copyFrom(TruckRecord.allocate(NO_BYTES, NO_BYTES, 0, 0, 0));

    private LabelSamples() {}

    public static ByteString extractLabels(byte[] record) {
        byte[] equipment =
                ByteString.copyFromUtf8(TruckRecord.getEquipment(record)).toByteArray();
        return ByteString.copyFrom(
                TruckRecord.allocate(NO_BYTES, equipment, TruckRecord.copyLabels(record), 0, 0, 0, 0));
    }
}
