package com.dellwyn.skyline.cli.transfer;

import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A column of a CSV file or a key of a JSON line. Names match without regard to case, spaces and punctuation. */
enum Column {
    TRUCK_ID("truck id", "device vehicle unit asset tracker imei vin"),
    PRICE_PER_MILE("price", "rate cost"),
    RATING("", "stars score"),
    HOURS_LEFT("hours", "hrs hos"),
    EQUIPMENT("", "trailer"),
    CARRIER_ID("", ""),
    TAGS("", ""),
    LAT("latitude", ""),
    LON("longitude lng long", ""),
    LAT_HEMISPHERE("ns northsouth latdir latref latitudedirection latitudehemisphere latituderef gpslatituderef", ""),
    LON_HEMISPHERE("ew eastwest londir lonref longitudedirection longitudehemisphere longituderef gpslongituderef", ""),
    VALID("isvalid validity gpsvalid fixvalid validfix positionvalid locationvalid", ""),
    WEIGHT("", "probability"),
    ACCURACY_METERS("accuracy", "acc radius"),
    AVAILABLE("", "availability booked"),
    EXPIRED("", ""),
    HELD("", ""),
    OBSERVED_AT("time timestamp", "date observed at ts utc epoch seen"),
    OBSERVED_AT_MS("", ""),
    FIELD_TIMES_MS("", ""),
    REMOVE("", "delete");

    /** A percent sign or another currency than the dollar names a unit, so it is part of the name. */
    private static final Pattern IGNORED_CHARACTERS = Pattern.compile("[^\\p{L}\\p{N}\\p{Sc}%]|\\$");

    private static final Pattern WORD_BOUNDARY = Pattern.compile("[^\\p{L}]+|(?<=\\p{Ll})(?=\\p{Lu})");
    private static final Map<String, Column> COLUMNS_BY_NAME = new HashMap<>();

    /** A shorter word counts only as a whole word of a name: "valid" has nothing to do with "id". */
    private static final int MIN_AFFIX_LENGTH = 4;

    static {
        for (Column column : values()) {
            COLUMNS_BY_NAME.put(column.fieldName, column);
            column.streamNames().forEach(name -> COLUMNS_BY_NAME.put(name, column));
        }
    }

    final String fieldName = name().toLowerCase(Locale.ROOT);
    private final String aliases;
    private final String relatedWords;

    /** Both are separated by spaces. A name with one of {@code relatedWords} may mean this column, but is not read as it. */
    Column(String aliases, String relatedWords) {
        this.aliases = aliases;
        this.relatedWords = relatedWords;
    }

    static @Nullable Column findByName(String name) {
        Column column = COLUMNS_BY_NAME.get(name);
        return column != null ? column : COLUMNS_BY_NAME.get(normalizeName(name));
    }

    static String normalizeName(String name) {
        return IGNORED_CHARACTERS.matcher(name).replaceAll("").toLowerCase(Locale.ROOT);
    }

    static String listNames() {
        return Arrays.stream(values()).map(column -> column.fieldName).collect(Collectors.joining(", "));
    }

    /** Returns the field that the column sets. The two time columns set the same one. */
    Column getField() {
        return this == OBSERVED_AT_MS ? OBSERVED_AT : this;
    }

    /** Returns whether the column only changes how the others are read. */
    boolean isQualifier() {
        return this == LAT_HEMISPHERE || this == LON_HEMISPHERE || this == VALID;
    }

    /** Returns whether the column changes no criterion, so that a name such as "tag" or "handheld" needs no decision. */
    boolean isLabel() {
        return this == CARRIER_ID || this == TAGS || this == HELD;
    }

    boolean isText() {
        return this == TRUCK_ID || this == EQUIPMENT || this == CARRIER_ID || this == TAGS;
    }

    /** Returns whether {@code name} has one of this column's names or related words, or is one edit from such a name. */
    boolean isResembledBy(String name) {
        String normalized = normalizeName(name);
        return hasRelatedWord(name)
                || streamNames()
                        .anyMatch(known -> hasWord(name, known)
                                || (known.length() > 2
                                        && Math.abs(known.length() - normalized.length()) <= 1
                                        && !Collections.disjoint(listDeletions(known), listDeletions(normalized))));
    }

    boolean hasRelatedWord(String name) {
        return splitWords(relatedWords).anyMatch(word -> hasWord(name, word));
    }

    private Stream<String> streamNames() {
        return Stream.concat(Stream.of(normalizeName(fieldName)), splitWords(aliases));
    }

    private static boolean hasWord(String name, String word) {
        String normalized = normalizeName(name);
        return splitWords(name).anyMatch(word::equalsIgnoreCase)
                || (word.length() >= MIN_AFFIX_LENGTH && (normalized.startsWith(word) || normalized.endsWith(word)));
    }

    static Stream<String> splitWords(String text) {
        return WORD_BOUNDARY.splitAsStream(text).filter(word -> !word.isEmpty());
    }

    /** Returns {@code text}, and its forms without one character. Two names that are one edit apart share one. */
    private static Set<String> listDeletions(String text) {
        Set<String> forms = new HashSet<>(List.of(text));
        for (int index = 0; index < text.length(); index++) {
            forms.add(text.substring(0, index) + text.substring(index + 1));
        }
        return forms;
    }
}
