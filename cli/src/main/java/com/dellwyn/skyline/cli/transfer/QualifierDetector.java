package com.dellwyn.skyline.cli.transfer;

import static com.dellwyn.skyline.cli.transfer.BadValueException.quoteValue;

import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Finds cells that are not read, but change the meaning of one that is: a unit, a currency, a time zone, a hemisphere or
 * a mark of invalidity. A cell that confirms the usual meaning, such as USD, is accepted, and so is any cell of a column
 * that the user has excluded.
 */
final class QualifierDetector {
    private static final String UNIT = "(units?|uom|basis)";
    private static final String COORDINATE = "(lat|latitude|lon|lng|long|longitude)";
    private static final String POSITION = "(gps|gnss|fix|position|location)";
    private static final String FALSE = "false|no|n|0";
    private static final String ZERO = "0+([.,]0*)?";
    private static final String INVALID = "v|void|invalid|no ?(fix|gps|signal)|not (fixed|valid)";

    /** A column whose words match {@code name} changes the meaning of {@code field} wherever its cell {@code conflicts}. */
    private record Rule(Column field, Pattern name, Predicate<String> conflicts, String expectation) {
        Rule(Column field, String nameRegex, Predicate<String> conflicts, String expectation) {
            this(field, compilePattern(nameRegex), conflicts, expectation);
        }
    }

    private static final List<Rule> RULES = List.of(
            new Rule(
                    Column.PRICE_PER_MILE,
                    "(.* )?(currency|ccy)( code)?|(price|rate|cost) " + UNIT,
                    allowOnly("((usd|us|dollars?|per|miles?|mi|840|[$/]) ?)++"),
                    "prices in US dollars per mile"),
            new Rule(
                    Column.PRICE_PER_MILE,
                    UNIT + "|per|(price|rate|cost) (type|per)|distance " + UNIT,
                    rejectWords("kms?|kilomet(er|re)s?|cents?|eur|cad|mxn|gbp|flat|total|hour|hourly|day|load"),
                    "prices in US dollars per mile"),
            new Rule(
                    Column.PRICE_PER_MILE,
                    ".*",
                    rejectOnly("euros?|pesos?|EUR|CAD|MXN|GBP|CHF|PLN|AUD|JPY|CNY|BRL|(CA?|MX|AU?)\\$|[\\p{Sc}&&[^$]]"),
                    "prices in US dollars per mile"),
            new Rule(Column.HOURS_LEFT, "(hours|hrs|hos)( left)? " + UNIT, allowOnly("h|hrs?|hours?"), "decimal hours"),
            new Rule(Column.HOURS_LEFT, UNIT, rejectWords("mins?|minutes?|secs?|seconds?"), "decimal hours"),
            new Rule(
                    Column.HOURS_LEFT,
                    "((hours|hrs|hos)( left)? )?(mins?|minutes)( left)?",
                    allowOnly(ZERO),
                    "decimal hours"),
            new Rule(
                    Column.RATING,
                    "(rating )?(scale|out of)|rating max|max rating",
                    allowOnly("([01] ?- ?)?5([.,]0*)?"),
                    "ratings from 0 to 5"),
            new Rule(
                    Column.ACCURACY_METERS,
                    "(accuracy|acc) " + UNIT,
                    allowOnly("m|met(er|re)s?"),
                    "an accuracy in meters"),
            new Rule(Column.ACCURACY_METERS, UNIT, rejectWords("ft|feet|foot|yards?|kms?"), "an accuracy in meters"),
            new Rule(
                    Column.LAT,
                    "(.* )?(datum|crs|srid|epsg|projection)|coord(inate)?s? (system|type|format|units?)",
                    allowOnly("wgs[ _-]?(19)?84|nad[ _-]?83|(epsg:?)?4326|gps|dd|decimal|(decimal )?deg(rees?)?"),
                    "decimal degrees of WGS 84"),
            new Rule(Column.LAT, COORDINATE + " (m|mins?|minutes|s|secs?|seconds)", allowOnly(ZERO), "decimal degrees"),
            new Rule(
                    Column.LAT,
                    "(.* )?(hemisphere|hemi)( .*)?|" + COORDINATE
                            + " (sign|dir|direction|ref|ind|indicator|ns|ew|n s|e w)",
                    rejectOnly("[nse]?[sw]|se|south.*|.*west|-1?"),
                    "signed degrees, or --columns lat_hemisphere=COLUMN,lon_hemisphere=COLUMN"),
            new Rule(
                    Column.LAT,
                    "(.* )?" + POSITION
                            + "( (is )?(valid|ok|quality|status|state|type|mode|locked|fix))?|(num )?(satellites|sats)( used)?",
                    rejectOnly(INVALID + "|" + FALSE + "|none|lost"),
                    "only rows with a valid position"),
            new Rule(Column.LAT, "(.* )?(status|quality)", rejectOnly(INVALID), "only rows with a valid position"),
            new Rule(
                    Column.LAT,
                    "(is |" + POSITION + " )?(invalid|outdated|stale)",
                    allowOnly(FALSE),
                    "only rows with a valid position"),
            new Rule(Column.OBSERVED_AT, "am ?pm|meridiem", rejectOnly("[ap]\\.?m\\.?"), "the whole time in one cell"));

    /** These apply unless the file has a column for available or remove. */
    private static final List<Rule> AVAILABILITY_RULES = List.of(
            new Rule(
                    Column.TRUCK_ID,
                    "((truck|vehicle|record) )?(status|state)",
                    rejectOnly("deleted|removed|inactive|disabled|booked|unavailable|not available|out of service"),
                    "a column available or remove for such a truck"),
            new Rule(
                    Column.TRUCK_ID,
                    "(is )?(active|enabled|in service)",
                    rejectOnly(FALSE),
                    "a column available or remove for such a truck"));

    private record Check(int cellIndex, int fieldIndex, Rule rule) {}

    private final CsvHeader header;
    private final List<Check> checks = new ArrayList<>();
    private final List<Check> hemisphereChecks = new ArrayList<>();

    QualifierDetector(CsvHeader header, ImportOptions options) {
        this.header = header;
        List<Rule> rules = new ArrayList<>(RULES);
        if (!header.columns().contains(Column.AVAILABLE) && !header.columns().contains(Column.REMOVE)) {
            rules.addAll(AVAILABILITY_RULES);
        }
        ZoneId zone = options.timeZone();
        if (zone != null) {
            rules.add(new Rule(
                    Column.OBSERVED_AT,
                    "(.* )?(time ?zone|tz)( .*)?|zone|((utc|gmt|time) )?offset( .*)?",
                    allowOnly(Pattern.quote(zone.getId())),
                    "times in " + zone + " as --time-zone says, or with their UTC offset"));
        }
        for (int index = 0; index < header.names().size(); index++) {
            String name = header.names().get(index);
            if (!header.isIgnored(index) || options.columns().isIgnored(name)) {
                continue;
            }
            String words = Column.splitWords(name).collect(Collectors.joining(" "));
            for (Rule rule : rules) {
                int fieldIndex = header.columns().indexOf(rule.field);
                if (fieldIndex >= 0 && rule.name.matcher(words).matches()) {
                    checks.add(new Check(index, fieldIndex, rule));
                }
            }
            addHemisphereCheck(index, Column.LAT, "s|south");
            addHemisphereCheck(index, Column.LON, "w|west");
        }
    }

    /** Throws if a cell of {@code cells} that is not read may change the meaning of one that is. */
    void checkRow(List<String> cells) throws BadValueException {
        for (Check check : checks) {
            checkCell(cells, check);
        }
        for (Check check : hemisphereChecks) {
            if (!getCell(cells, check.fieldIndex).startsWith("-")) {
                checkCell(cells, check);
            }
        }
    }

    /** Under any name, a compass point next to an unsigned coordinate may be its hemisphere as well as a heading. */
    private void addHemisphereCheck(int cellIndex, Column coordinate, String negativeHemisphere) {
        int fieldIndex = header.columns().indexOf(coordinate);
        if (fieldIndex >= 0 && Math.abs(cellIndex - fieldIndex) <= 2) {
            String expectation = "signed degrees, or --columns " + coordinate.fieldName + "_hemisphere=COLUMN";
            hemisphereChecks.add(new Check(
                    cellIndex, fieldIndex, new Rule(coordinate, "", rejectOnly(negativeHemisphere), expectation)));
        }
    }

    private void checkCell(List<String> cells, Check check) throws BadValueException {
        String text = getCell(cells, check.cellIndex);
        if (!text.isEmpty() && !getCell(cells, check.fieldIndex).isEmpty() && check.rule.conflicts.test(text)) {
            throw new BadValueException(
                    "column " + quoteValue(header.names().get(check.cellIndex)),
                    text,
                    "it is not read, but may change the meaning of the row: expected " + check.rule.expectation
                            + "; if the column is unrelated, name it in --ignore-columns");
        }
    }

    private static String getCell(List<String> cells, int index) {
        return index < cells.size() ? SpreadsheetText.trimCell(cells.get(index)) : "";
    }

    private static Predicate<String> allowOnly(String regex) {
        return rejectOnly(regex).negate();
    }

    private static Predicate<String> rejectOnly(String regex) {
        return compilePattern(regex).asMatchPredicate();
    }

    private static Predicate<String> rejectWords(String regex) {
        return compilePattern("\\b(" + regex + ")\\b").asPredicate();
    }

    private static Pattern compilePattern(String regex) {
        return Pattern.compile(regex, Pattern.CASE_INSENSITIVE);
    }
}
