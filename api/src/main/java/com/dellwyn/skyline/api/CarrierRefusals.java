package com.dellwyn.skyline.api;

/** The messages of a PERMISSION_DENIED that refuses one update of a carrier. Every other message refuses the caller. */
public final class CarrierRefusals {
    private static final String OTHER_CARRIER = "truck_id names no truck with the token's carrier_id, which is ";
    private static final String FORBIDDEN_FIELD = " is set, but the scope carrier allows only ";

    private CarrierRefusals() {}

    public static String describeOtherCarrier(String carrierId) {
        return OTHER_CARRIER + '"' + carrierId + '"';
    }

    public static String describeForbiddenField(String field, Iterable<String> allowedFields) {
        return field + FORBIDDEN_FIELD + allowedFields;
    }

    public static boolean refusesOneUpdate(String message) {
        return message.startsWith(OTHER_CARRIER) || message.contains(FORBIDDEN_FIELD);
    }
}
