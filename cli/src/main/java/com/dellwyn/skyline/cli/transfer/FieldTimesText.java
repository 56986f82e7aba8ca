package com.dellwyn.skyline.cli.transfer;

import com.dellwyn.skyline.api.FieldTimes;
import com.dellwyn.skyline.api.Update;
import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The {@link ExportOrigin} and the times of a truck's fields as one CSV cell, such as {@code observed_at=900 fix_count=1 fixes=700}.
 * The times count only while the row has the time that the cell starts with, so a row whose time is edited is a new update.
 */
final class FieldTimesText {
    private static final String NAME = Column.FIELD_TIMES_MS.fieldName;

    /** Precedes the name of a field that was cleared at the key's time. An empty cell alone leaves the field as it is. */
    private static final String CLEARED_PREFIX = "cleared_";

    private static final List<FieldDescriptor> CLEARABLE_FIELDS = Stream.of(
                    Column.EQUIPMENT, Column.CARRIER_ID, Column.TAGS)
            .map(column -> Update.getDescriptor().findFieldByName(column.fieldName))
            .toList();

    /** Exports of versions 0.4.0 to 0.6.0 have this time, which no rule uses any more. */
    private static final String OBSOLETE_KEY = "lowered";

    private FieldTimesText() {}

    static String formatCell(Update truck) {
        if (!truck.hasFieldTimesMs()) {
            return "";
        }
        FieldTimes.Builder times = truck.getFieldTimesMs().toBuilder();
        var cell = new StringBuilder(ExportOrigin.formatAssignments(truck));
        for (FieldDescriptor field : CLEARABLE_FIELDS) {
            if (truck.hasField(field) && truck.getField(field).equals(getEmptyValue(field))) {
                FieldDescriptor timeField = FieldTimes.getDescriptor().findFieldByName(field.getName());
                Object clearedAtMs = times.hasField(timeField) ? times.getField(timeField) : truck.getObservedAtMs();
                cell.append(' ')
                        .append(CLEARED_PREFIX)
                        .append(field.getName())
                        .append('=')
                        .append(clearedAtMs);
                times.clearField(timeField);
            }
        }
        times.getAllFields()
                .forEach((field, timeMs) ->
                        cell.append(' ').append(field.getName()).append('=').append(timeMs));
        return cell.toString();
    }

    static ExportOrigin applyCell(String cell, Update.Builder update) throws BadValueException {
        List<String> assignments = Lists.newArrayList(Splitter.on(' ').split(cell));
        ExportOrigin origin = ExportOrigin.takeAssignments(assignments);
        if (update.hasObservedAtMs() && origin.timeMs() == update.getObservedAtMs()) {
            FieldTimes.Builder times = FieldTimes.newBuilder();
            for (String assignment : assignments) {
                List<String> parts = Splitter.on('=').limit(2).splitToList(assignment);
                Optional<FieldDescriptor> cleared = CLEARABLE_FIELDS.stream()
                        .filter(field -> parts.getFirst().equals(CLEARED_PREFIX + field.getName()))
                        .findFirst();
                setTime(times, cleared.map(FieldDescriptor::getName).orElse(parts.getFirst()), parts.getLast());
                cleared.filter(field -> !update.hasField(field))
                        .ifPresent(field -> update.setField(field, getEmptyValue(field)));
            }
            update.setFieldTimesMs(times);
        }
        return origin;
    }

    /** Undoes the clearing of each field whose column is deleted or ignored. */
    static void keepFieldsWithoutColumn(Update.Builder update, Collection<Column> columns) {
        for (FieldDescriptor field : CLEARABLE_FIELDS) {
            if (update.hasFieldTimesMs() && !columns.contains(Column.findByName(field.getName()))) {
                update.clearField(field);
            }
        }
    }

    private static Object getEmptyValue(FieldDescriptor field) {
        return Update.getDefaultInstance().getField(field);
    }

    /** Drops the times of fields whose column or cell was deleted from an export. */
    static void clearUnusedTimes(Update.Builder update) {
        for (FieldDescriptor timeField : update.getFieldTimesMs().getAllFields().keySet()) {
            FieldDescriptor field = Update.getDescriptor().findFieldByName(timeField.getName());
            if (field != null
                    && !(field.isRepeated() ? update.getRepeatedFieldCount(field) > 0 : update.hasField(field))) {
                update.getFieldTimesMsBuilder().clearField(timeField);
            }
        }
        if (update.hasFieldTimesMs()
                && !(update.hasPricePerMile()
                        && update.hasRating()
                        && update.hasHoursLeft()
                        && update.getFixesCount() > 0)) {
            update.getFieldTimesMsBuilder().clearFullUpdate().clearRemoval();
        }
    }

    static void setTime(FieldTimes.Builder times, String key, String text) throws BadValueException {
        if (key.equals(OBSOLETE_KEY)) {
            return;
        }
        FieldDescriptor field = FieldTimes.getDescriptor().findFieldByName(key.toLowerCase(Locale.ROOT));
        if (field == null || times.hasField(field)) {
            throw new BadValueException("field " + BadValueException.quoteValue(key) + " is "
                    + (field == null ? "unknown" : "given twice") + " in " + NAME);
        }
        Long timeMs = Longs.tryParse(text);
        if (timeMs == null) {
            throw new BadValueException(NAME + "." + key, text, "expected epoch milliseconds");
        }
        times.setField(field, timeMs);
    }
}
