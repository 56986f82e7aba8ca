package com.dellwyn.skyline.cli.transfer;

import static com.dellwyn.skyline.cli.transfer.BadValueException.quoteValue;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides which column of a file supplies which field, from the names and from what the user states. Where a name can
 * be read in two ways, it refuses. The columns of a file without a header are named by their positions, from 1.
 */
public final class ColumnMapping {
    /** This name is also common for the number of a row. */
    private static final String AMBIGUOUS_ID_NAME = "id";

    /** By the normalized name in the file. */
    private final Map<String, Column> mappedColumns = new HashMap<>();

    /** By field, the name in the file as the user gave it. */
    private final Map<Column, String> mappedNames = new EnumMap<>(Column.class);

    private final List<String> ignoredNames;
    private final Set<String> normalizedIgnoredNames;
    private final @Nullable String truckId;

    /**
     * @param assignments each {@code FIELD=COLUMN}
     * @param truckId the truck of every row, for a file without an id column
     */
    public ColumnMapping(List<String> assignments, List<String> ignoredNames, @Nullable String truckId) {
        this.ignoredNames = ignoredNames;
        this.normalizedIgnoredNames =
                ignoredNames.stream().map(Column::normalizeName).collect(Collectors.toSet());
        this.truckId = truckId;
        assignments.forEach(this::addAssignment);
        if (truckId != null && mappedNames.containsKey(Column.TRUCK_ID)) {
            throw new IllegalArgumentException("--truck-id and --columns both set truck_id; expected one of them");
        }
    }

    @Nullable
    String getTruckId() {
        return truckId;
    }

    /** Returns the column that {@code name} stands for, or null if it is unknown or ignored. */
    @Nullable
    Column findColumn(String name) {
        Column mapped = mappedColumns.isEmpty() ? null : mappedColumns.get(Column.normalizeName(name));
        return mapped != null || isIgnored(name) ? mapped : Column.findByName(name);
    }

    /** Returns whether the user has excluded {@code name}, or has taken its field from another column. */
    boolean isIgnored(String name) {
        if (ignoredNames.isEmpty() && mappedColumns.isEmpty()) {
            return false;
        }
        String normalized = Column.normalizeName(name);
        Column column = Column.findByName(name);
        return !mappedColumns.containsKey(normalized)
                && (normalizedIgnoredNames.contains(normalized)
                        || (column != null && mappedNames.containsKey(column.getField())));
    }

    /** Returns the number of columns that the mapped positions require. Throws unless they fit a file without a header. */
    int countMappedPositions() {
        if (mappedNames.isEmpty() || !mappedColumns.keySet().stream().allMatch(name -> name.matches("[1-9]\\d{0,3}"))) {
            throw new IllegalArgumentException("--no-header requires --columns with positions from 1, such as"
                    + " truck_id=1,time=2,lat=3,lon=4; it has " + mappedNames.values());
        }
        return mappedColumns.keySet().stream().mapToInt(Integer::parseInt).max().orElseThrow();
    }

    /** Returns the column of each name, or null where it is not read. */
    List<@Nullable Column> resolveNames(List<String> names) throws BadValueException {
        List<@Nullable Column> columns = new ArrayList<>();
        Map<Column, String> namesByField = new EnumMap<>(Column.class);
        for (String name : names) {
            Column column = findColumn(name);
            String earlierName = column == null ? null : namesByField.put(column.getField(), name);
            if (earlierName != null) {
                throw new BadValueException(
                        "column %s sets the same field as column %s; choose one with --columns, or remove one"
                                .formatted(quoteValue(name), quoteValue(earlierName)));
            }
            columns.add(column);
        }
        for (Map.Entry<Column, String> mapped : mappedNames.entrySet()) {
            if (!namesByField.containsKey(mapped.getKey())) {
                throw new BadValueException("--columns names %s, but the columns are %s"
                        .formatted(quoteValue(mapped.getValue()), quoteValue(String.join(", ", names))));
            }
        }
        List<String> unknownNames = names.stream()
                .filter(name -> findColumn(name) == null && !isIgnored(name))
                .toList();
        if (namesByField.containsKey(Column.TRUCK_ID)) {
            checkIdColumn(namesByField.get(Column.TRUCK_ID), unknownNames);
        }
        for (String name : unknownNames) {
            checkUnknownName(name, namesByField.keySet());
        }
        if (truckId == null && !namesByField.containsKey(Column.TRUCK_ID)) {
            throw new BadValueException(
                    "no column holds truck_id; name it with --columns truck_id=COLUMN, or pass --truck-id for all rows");
        }
        return columns;
    }

    /** Throws unless the column {@code name} is the only possible source of the truck id. */
    void checkIdColumn(String name, List<String> unknownNames) throws BadValueException {
        if (truckId != null) {
            throw new BadValueException(
                    "column %s and --truck-id both set truck_id; drop the option, or name the column in --ignore-columns"
                            .formatted(quoteValue(name)));
        }
        if (!name.equals(Column.TRUCK_ID.fieldName)
                && !mappedNames.containsKey(Column.TRUCK_ID)
                && Column.normalizeName(name).equals(AMBIGUOUS_ID_NAME)) {
            // To ignore a column such as deviceId does not say that id is the truck's.
            Optional<String> otherName = unknownNames.stream()
                    .filter(Column.TRUCK_ID::isResembledBy)
                    .findFirst()
                    .or(() -> ignoredNames.stream()
                            .filter(Column.TRUCK_ID::hasRelatedWord)
                            .findFirst());
            if (otherName.isPresent()) {
                throw new BadValueException(
                        "either %s or %s may be the truck id; choose one with --columns truck_id=COLUMN"
                                .formatted(quoteValue(name), quoteValue(otherName.get())));
            }
        }
    }

    /** To ignore a column that may mean a field which no other column supplies would silently lose that field. */
    private void checkUnknownName(String name, Set<Column> suppliedFields) throws BadValueException {
        for (Column column : Column.values()) {
            boolean isSupplied =
                    suppliedFields.contains(column.getField()) || (column == Column.TRUCK_ID && truckId != null);
            if (!isSupplied && !column.isQualifier() && !column.isLabel() && column.isResembledBy(name)) {
                throw new BadValueException(
                        "column %s is unknown, and resembles %s; pass --columns %s=COLUMN to read it, or name it in --ignore-columns"
                                .formatted(quoteValue(name), column.fieldName, column.fieldName));
            }
        }
    }

    private void addAssignment(String assignment) {
        String[] parts = assignment.split("=", 2);
        Column column = parts.length == 2 ? Column.findByName(parts[0]) : null;
        if (column == null || Column.normalizeName(parts[1]).isEmpty()) {
            throw new IllegalArgumentException("--columns has %s; expected FIELD=COLUMN with a field of %s"
                    .formatted(quoteValue(assignment), Column.listNames()));
        }
        if (mappedNames.put(column.getField(), parts[1]) != null
                || mappedColumns.put(Column.normalizeName(parts[1]), column) != null) {
            throw new IllegalArgumentException(
                    "--columns has %s, whose field or column it has already named".formatted(quoteValue(assignment)));
        }
    }
}
