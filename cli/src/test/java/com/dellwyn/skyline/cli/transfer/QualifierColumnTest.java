package com.dellwyn.skyline.cli.transfer;

import static com.dellwyn.skyline.cli.transfer.ParsedFile.parseText;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.ZoneId;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Columns that change the meaning of other columns. In the value sources, ~ ends a line. */
final class QualifierColumnTest {
    private static final String HEADER = "truck_id,price,rating,hours,accuracy,time,lat,lon";
    private static final String ROW = "A,2,4,8,12,2026-07-01 09:00:00,41.8,87.6";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "truck_id,LATITUDE,N/S,LONGITUDE,E/W~A,33.4,S,70.6,W",
                "truck_id,EW,NS,lat,lon~A,west,South,33.4,70.6",
                "truck_id,lat,lat_dir,lon,lon_dir,valid~A,-33.4,S,-70.6,W,true",
                "truck_id,lat,lon,GPSLatitudeRef,GPSLongitudeRef,validity~A,33.4,70.6,S,W,A",
                "{\"truck_id\": \"A\", \"ns\": \"S\", \"fixes\": [{\"lat\": 33.4, \"lon\": 70.6}], \"ew\": \"W\"}"
            })
    void hemisphereSignsItsCoordinate(String text) throws IOException {
        assertThat(parseText(text.replace('~', '\n') + "\n")).isEqualTo(parseText("truck_id,lat,lon\nA,-33.4,-70.6\n"));
    }

    @ParameterizedTest
    @CsvSource({"-87.6, E, contradicts", "87.6, N, expected east or west"})
    void refusesAHemisphereThatDoesNotFit(String longitude, String hemisphere, String message) throws IOException {
        ParsedFile file = parseText("truck_id,lat,lon,E/W\nA,41.8," + longitude + "," + hemisphere + "\n");

        assertThat(file.updates()).isEmpty();
        assertThat(file.errors()).singleElement().asString().contains("line 2", message);
    }

    @ParameterizedTest
    @ValueSource(strings = {"false", "0", "V", "Invalid"})
    void invalidRowDoesNotReplaceAPosition(String mark) throws IOException {
        String text = "truck_id,time,valid,lat,lon\nA,1700000000,true,41.8,-87.6\n";
        ParsedFile file = parseText(text + "A,1700000030," + mark + ",12.5,3.5\n");

        assertThat(file.updates()).hasSize(1).isEqualTo(parseText(text).updates());
        assertThat(file.errors()).singleElement().asString().contains("line 3", "marked as invalid");
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            Currency,      EUR,        USD
            price_unit,    USD/km,     $ per mile
            rateType,      Flat,       spot
            uom,           km,         mi
            hours_unit,    min,        h
            minutes,       30,         0
            Rating Scale,  10,         1-5
            accuracy_unit, ft,         m
            datum,         GCJ-02,     WGS84
            lat_minutes,   48.7,       0.0
            hemisphere,    NW,         NE
            dir,           W,          E
            GPS Status,    No Fix,     3D
            fix_quality,   0,          1
            satellites,    0,          9
            status,        V,          driving
            status,        Booked,     A
            outdated,      true,       false
            is_active,     no,         yes
            Time Zone,     US/Pacific, America/Chicago
            AM/PM,         PM,         ''
            """)
    void unreadCellThatChangesAMeaningSkipsItsRow(String name, String conflictingValue, String usualValue)
            throws IOException {
        ParsedFile expected = parseWithIgnoredNames(HEADER + "\n" + ROW + "\n");
        String template = HEADER + "," + name + "\n" + ROW + ",%s\n";
        ParsedFile file = parseWithIgnoredNames(template.formatted(conflictingValue));

        assertThat(file.updates()).isEmpty();
        assertThat(file.errors())
                .singleElement()
                .asString()
                .contains("line 2", name, conflictingValue, "--ignore-columns");
        assertThat(expected.updates()).hasSize(1);
        assertThat(parseWithIgnoredNames(template.formatted(usualValue))).isEqualTo(expected);
        assertThat(parseWithIgnoredNames(template.formatted(conflictingValue), name))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Total", "GRAND TOTAL", "Average:"})
    void summaryRowCreatesNoTruck(String label) throws IOException {
        ParsedFile file = parseText("truck_id,price\nA,2\nTotal 7,3\n" + label + ",5\n");

        assertThat(file.getTruckIds()).containsExactly("A", "Total 7");
        assertThat(file.errors()).singleElement().asString().contains("line 4", "summarize");
        assertThat(parseText("truck_id,price,time\n" + label + ",5,1700000000\n")
                        .getTruckIds())
                .containsExactly(label);
    }

    @Test
    void qualifiersOfOtherValuesAreIgnored() throws IOException {
        assertThat(
                        parseText(
                                "truck_id,price,lat,lon,heading,speed_unit,state,insurance_valid\nA,2,41.8,-87.6,W,km/h,IL,no\n"))
                .isEqualTo(parseText("truck_id,price,lat,lon\nA,2,41.8,-87.6\n"));
    }

    @Test
    void hemisphereInAFileWithoutAHeaderIsRefusedUntilItIsNamed() throws IOException {
        assertThat(parseWithoutHeader("id=1", "lat=2", "lon=4").errors())
                .singleElement()
                .asString()
                .contains("\"5\"", "--columns lon_hemisphere=COLUMN");
        assertThat(parseWithoutHeader("id=1", "lat=2", "lon=4", "lon_hemisphere=5"))
                .isEqualTo(parseText("truck_id,lat,lon\nA,41.8,-87.6\n"));
    }

    private static ParsedFile parseWithoutHeader(String... assignments) throws IOException {
        var mapping = new ColumnMapping(List.of(assignments), List.of(), null);
        return ParsedFile.parseBytes(
                "A,41.8,N,87.6,W\n".getBytes(UTF_8), new ImportOptions(null, UTF_8, null, null, false, false, mapping));
    }

    private static ParsedFile parseWithIgnoredNames(String text, String... ignoredNames) throws IOException {
        var mapping = new ColumnMapping(List.of(), List.of(ignoredNames), null);
        return ParsedFile.parseBytes(
                text.getBytes(UTF_8),
                new ImportOptions(null, UTF_8, ZoneId.of("America/Chicago"), null, true, false, mapping));
    }
}
