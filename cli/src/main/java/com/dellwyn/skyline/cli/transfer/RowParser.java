package com.dellwyn.skyline.cli.transfer;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Update;
import com.google.common.base.CharMatcher;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Builds the update of one row or one JSON line from its values, in any order. Not thread-safe. */
final class RowParser {
    private static final CharMatcher SURROGATES = CharMatcher.inRange(Character.MIN_SURROGATE, Character.MAX_SURROGATE);
    private static final Pattern INTEGER_WITH_POINT = Pattern.compile("\\d+[.,]0");
    private static final Pattern SCIENTIFIC_NUMBER = Pattern.compile("\\d([.,]\\d+[eE]\\+?|[eE]\\+)\\d+");

    private final String defaultTruckId;
    private final NumberParser numberParser = new NumberParser();
    private final TimeParser timeParser;
    private final Update.Builder update = Update.newBuilder();
    private final Fix.Builder fix = Fix.newBuilder();
    private String fieldTimesCell = "";
    private @Nullable ExportOrigin origin;
    private int latitudeSign;
    private int longitudeSign;

    RowParser(ImportOptions options) {
        defaultTruckId = Objects.requireNonNullElse(options.columns().getTruckId(), "");
        timeParser = new TimeParser(options.timeFormat(), options.timeZone());
    }

    void startRow() {
        update.clear().setTruckId(defaultTruckId);
        fix.clear();
        fieldTimesCell = "";
        origin = null;
        numberParser.startRow();
        latitudeSign = 0;
        longitudeSign = 0;
    }

    /** Sets a field. {@code text} is trimmed unless it is a truck id, and is empty only if it is text. */
    void setValue(Column column, String text) throws BadValueException {
        switch (column) {
            case TRUCK_ID -> update.setTruckId(requireValidText(column, text));
            case EQUIPMENT -> update.setEquipment(requireValidText(column, text));
            case CARRIER_ID -> update.setCarrierId(requireValidText(column, text));
            case TAGS -> update.setTags(TagsText.parseCell(requireValidText(column, text)));
            case PRICE_PER_MILE -> update.setPricePerMile(numberParser.parseNumber(column, text));
            case RATING -> update.setRating(numberParser.parseNumber(column, text));
            case HOURS_LEFT -> update.setHoursLeft(numberParser.parseNumber(column, text));
            case LAT -> fix.setLat(numberParser.parseNumber(column, text));
            case LON -> fix.setLon(numberParser.parseNumber(column, text));
            case LAT_HEMISPHERE -> latitudeSign = parseHemisphere(column, text, "north", "south");
            case LON_HEMISPHERE -> longitudeSign = parseHemisphere(column, text, "east", "west");
            case VALID -> checkIsValid(text);
            case WEIGHT -> fix.setWeight(numberParser.parseNumber(column, text));
            case OBSERVED_AT, OBSERVED_AT_MS -> update.setObservedAtMs(timeParser.parseTimeMs(column, text));
            case FIELD_TIMES_MS -> fieldTimesCell = text;
            case ACCURACY_METERS -> fix.setAccuracyMeters(numberParser.parseNumber(column, text));
            case AVAILABLE -> update.setAvailable(parseBoolean(column, text));
            case EXPIRED -> update.setExpired(parseBoolean(column, text));
            case HELD -> update.setHeld(parseBoolean(column, text));
            case REMOVE -> update.setRemove(parseBoolean(column, text));
        }
    }

    /** Adds the fix whose values have been set since the last one, if there are any. */
    void finishFix() throws BadValueException {
        if (fix.hasLat() && fix.hasLon()) {
            update.addFixes(fix.build());
            fix.clear();
        } else if (fix.hasLat() || fix.hasLon() || fix.hasWeight() || fix.hasAccuracyMeters()) {
            throw new BadValueException((fix.hasLat() ? "lon" : "lat") + " is missing; a fix needs lat and lon");
        }
    }

    /** Returns the row's values, which stay valid until {@link #startRow}. */
    Update.Builder finishRow() throws BadValueException {
        if (update.getTruckId().isEmpty()) {
            throw new BadValueException("truck_id is missing");
        }
        finishFix();
        if (latitudeSign != 0 || longitudeSign != 0) {
            for (Fix.Builder rowFix : update.getFixesBuilderList()) {
                rowFix.setLat(applyHemisphere(Column.LAT, rowFix.getLat(), latitudeSign));
                rowFix.setLon(applyHemisphere(Column.LON, rowFix.getLon(), longitudeSign));
            }
        }
        if (!fieldTimesCell.isEmpty()) {
            origin = FieldTimesText.applyCell(fieldTimesCell, update);
        }
        return update;
    }

    /** Returns the values that have been set so far, also after a failure. */
    Update.Builder getPartialRow() {
        return update;
    }

    /** Returns the origin of the finished row, or null unless it is from an export. */
    @Nullable
    ExportOrigin getOrigin() {
        return origin;
    }

    NumberParser getNumberParser() {
        return numberParser;
    }

    /** Refuses a name that another program has replaced, which would merge or duplicate trucks, carriers or tags. */
    static void checkNameIsExact(Column column, String text) throws BadValueException {
        String problem = null;
        if (SpreadsheetText.isPlaceholder(text)) {
            problem = "it stands for a missing value: empty the cell, or put ' before it if it is the name";
        } else if (Character.isDigit(text.charAt(0))
                && SCIENTIFIC_NUMBER.matcher(text).matches()) {
            problem = "a spreadsheet has rounded it to scientific notation: save the column as text";
        } else if (text.endsWith("0") && INTEGER_WITH_POINT.matcher(text).matches()) {
            problem =
                    "it was saved as a decimal number, and would be another %s than the integer: save the column as text"
                            .formatted(column == Column.TRUCK_ID ? "truck" : "name");
        }
        if (problem != null) {
            throw new BadValueException(column.fieldName, text, problem);
        }
    }

    static String requireValidText(Column column, String text) throws BadValueException {
        if (SURROGATES.matchesAnyOf(text)
                && text.codePoints().anyMatch(codePoint -> Character.getType(codePoint) == Character.SURROGATE)) {
            throw new BadValueException(
                    column.fieldName,
                    text.replace(FleetReader.MALFORMED_INPUT_MARKER, "?"),
                    "it is not valid text in the file's encoding: save the file as UTF-8, or pass --encoding");
        }
        return text;
    }

    /** Returns the sign of the coordinates in the hemisphere that {@code text} names by a word or its initial. */
    private static int parseHemisphere(Column column, String text, String positiveName, String negativeName)
            throws BadValueException {
        for (String name : List.of(positiveName, negativeName)) {
            if (text.equalsIgnoreCase(name) || text.equalsIgnoreCase(name.substring(0, 1))) {
                return name.equals(positiveName) ? 1 : -1;
            }
        }
        throw new BadValueException(
                column.fieldName, text, "expected " + positiveName + " or " + negativeName + ", or its initial");
    }

    /** {@code sign} is 0 if the row names no hemisphere. */
    private static double applyHemisphere(Column column, double degrees, int sign) throws BadValueException {
        if (sign > 0 && degrees < 0) {
            throw new BadValueException(
                    column.fieldName, String.valueOf(degrees), "its sign contradicts the hemisphere of the row");
        }
        return sign < 0 && degrees > 0 ? -degrees : degrees;
    }

    /** NMEA has the status A for a valid position, and V for a void one. */
    private static void checkIsValid(String text) throws BadValueException {
        boolean isValid = switch (text.toLowerCase(Locale.ROOT)) {
            case "a", "valid" -> true;
            case "v", "void", "invalid" -> false;
            default -> parseBoolean(Column.VALID, text);
        };
        if (!isValid) {
            throw new BadValueException(Column.VALID.fieldName, text, "the row is marked as invalid");
        }
    }

    private static boolean parseBoolean(Column column, String text) throws BadValueException {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "true", "yes", "y", "1" -> true;
            case "false", "no", "n", "0" -> false;
            default -> throw new BadValueException(column.fieldName, text, "expected true or false");
        };
    }
}
