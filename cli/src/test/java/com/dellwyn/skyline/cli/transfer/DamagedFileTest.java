package com.dellwyn.skyline.cli.transfer;

import static com.dellwyn.skyline.cli.transfer.ParsedFile.parseMultilineText;
import static com.dellwyn.skyline.cli.transfer.ParsedFile.parseText;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.dellwyn.skyline.api.ExportPage;
import com.dellwyn.skyline.api.FieldTimes;
import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Update;
import com.google.common.collect.Lists;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files that are well-formed, but whose literal reading is not what they mean. In the value sources, / ends a line. */
final class DamagedFileTest {
    private static final Update TRUCK = Update.newBuilder()
            .setTruckId("T17")
            .setPricePerMile(2.1)
            .setRating(4.8)
            .setHoursLeft(9)
            .setObservedAtMs(1_700_000_000_000L)
            .addFixes(Fix.newBuilder().setLat(41.89).setLon(-87.63).setWeight(0.25))
            .addFixes(Fix.newBuilder().setLat(41.99).setLon(-87.64).setWeight(0.75))
            .build();

    @Test
    void exportThatEndsInsideARowStoresNoPartOfItsTruck() throws IOException {
        String text = exportCsv(TRUCK);
        for (int length = text.lastIndexOf("T17") + 1; length < text.length() - 1; length++) {
            ParsedFile file = parseText(text.substring(0, length));

            assertThat(file.updates()).as("length %d", length).isEmpty();
            assertThat(file.errors()).singleElement().asString().contains("line 3", "truncated");
        }
        assertThat(parseText(text.strip()).updates()).containsExactly(TRUCK);
    }

    @Test
    void truncatedRowWithACompleteIdSkipsNoOtherTruck() throws IOException {
        assertThat(parseText("truck_id,lat,lon\nT10,41.8,-87.6\nT1,41.").getTruckIds())
                .containsExactly("T10");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "truck_id,category,insurance,available/A,Truck,Valid,yes/B,Truck,Expired,no/",
                "truck_id,lat,lon,address,speed,course/A,41.5,-87.5,\"12 Main St/Chicago IL\",55,90/B,42.5,-88.5,Yard,0,0/",
                "truck_id,equipment,address,price,lat,lon/A,van,\"123 Main St/Chicago, IL, 60601\",2.1,41.5,-87.5/B,van,Yard,2,41,-87/",
                "truck_id,equipment,address,price,lat,lon/A,van,\"Dock 4/123 Main St, Chicago, IL\",2.1,41.5,-87.5/B,van,Yard,2,41,-87/",
                "truck_id,address,price/A,\"Main St, 12/Berlin\",2.1/B,Yard,2/",
                "truck_id,address,price,lat,lon/A,\"Via Roma, 12/Milano, 20121\",2.1,45.4,9.1/B,Yard,2,45.5,9.2/",
                "truck_id,address,price/A,Yard,2/B,\"Via Roma, 12,/Milano, 20121\",2.1",
                "truck_id,address,price/\"A\",\"Via Roma, 12/Milano, 20121\",\"2.1\"/B,Yard,2/",
                "truck_id,notes,price,lat,lon/A,\"Dock 4, 12/Load 42,000 lb\",2.1,41.5,-87.5/B,x,2,41,-87/",
                "truck_id,address,price,driver/A,\"Via Roma, 12/Milano, 20121\",2.1, Rossi/B,x,2,a/",
                "truck_id,price,notes/A,2,\"Call first/Doors 3, 4, 5\"/B,2,/",
                "truck_id,price,notes/A,2,\"Call first/Chicago,IL,60601\"/B,2,/",
                "truck_id,price,address,rating,hours,lat,lon/A,2,\"123 Main St/Chicago,IL,60601\",4,9,41,-87/B,2,/",
                "truck_id,time,notes,lat,lon/A,1700000000,\"Call first/Doors 3,4,5\",41,-87/B,1700000000,,41,-87/",
                "truck_id,time,notes,lat,lon/A,1700000000,\"a,b,c/d,e,f\",41,-87/B,1700000000,,41,-87/",
                "truck_id,price,rating,notes/A,2,4,\"Size/48, 102, 110, inches\"/B,2,4,/",
                "truck_id,price,rating,lat,lon,notes/A,2,4,41,-87,\"Call first/Load 42,000\"/B,2,4,41,-87,/"
            })
    void readsValidRowsThatResembleHeadersOrEnclosedRows(String text) throws IOException {
        assertThat(parseMultilineText(text.replace('/', '\n')).getTruckIds()).containsExactly("A", "B");
    }

    @Test
    void laterHeaderWithOneKnownNameIsCheckedLikeTheFirst() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> parseText("truck_id,price_per_mile\nT1,2.5\ntruck_id,driver_rating\nT2,4.9\n"))
                .withMessageContainingAll("line 3", "driver_rating");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "truck_id,price,rating,lat,lon/T1,2,4,41.8,-87.6truck_id,rating,price,lon,lat/T2,4,3,-87,41/",
                "truck_id,price/T1,2truck_id,rating/T2,4/",
                "truck_id,equipment/T1,vannotes,truck_id,equipment/late,T2,van/",
                "truck_id,price,rating/T1,2,4/truck_id,rating,price,2026/T2,4,3,x/",
                "truck_id,price,rating/T1,2,4/vehicle,rating,rate/T2,4,3/",
                "truck_id,price/T1,2/truck_id;rating/T2;4,5/"
            })
    void rowsBelowAPossibleHeaderAreNeverReadUnderTheWrongColumns(String text) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> parseText(text.replace('/', '\n')))
                .withMessageContainingAll("column names", "nothing was imported");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Truck-17,Expired,2", "T1,yes,2,van, time", "T1,Available,2", "T1,Available,,Truck"})
    void badValueThatIsAColumnNameSkipsOnlyItsRow(String row) throws IOException {
        ParsedFile file = parseText("truck_id,available,price,category\n" + row + "\nB,yes,3\n");

        assertThat(file.getTruckIds()).containsExactly("B");
        assertThat(file.errors()).singleElement().asString().contains("line 2");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "truck_id,lat,lon,time/A,41,-87,1700000000/Z,41,-87,",
                "truck_id,lat,lon,weight/A,41,-87,2/B,41,-87,2/C,41,-87,2/Z,41,-87,",
                "truck_id,rating,price/A,4,2.5/Z,4,2."
            })
    void refusesALastRowThatEndsBeforeOrInsideItsLastValue(String text) throws IOException {
        ParsedFile file = parseText(text.replace('/', '\n'));

        assertThat(file.getTruckIds()).contains("A").doesNotContain("Z");
        assertThat(file.errors()).singleElement().asString().contains("truncated");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "truck_id,price,notes/A,2,x/B,2,x/C,2,x/Z,2,",
                "truck_id,price,equipment/A,2,van/B,2,/C,2,van/D,2,van/Z,2,",
                "truck_id,price,equipment/A,2,van/B,2,van/C,2,van/Z,2,"
            })
    void readsALastRowWithAnEmptyOptionalCell(String text) throws IOException {
        assertThat(parseText(text.replace('/', '\n')).getTruckIds()).contains("Z");
    }

    @ParameterizedTest
    @ValueSource(strings = {"202607011200", "260701120000", "46204.5"})
    void refusesADateInTheColumnOfMilliseconds(String time) throws IOException {
        ParsedFile file = parseText("truck_id,rating,observed_at_ms\nA,4," + time + "\nB,4,1700000000000.5\nC,4,9\n");

        assertThat(file.getTruckIds()).containsExactlyInAnyOrder("B", "C");
        assertThat(file.errors()).singleElement().asString().contains("line 2", time);
    }

    @Test
    void csvExportWithoutAColumnKeepsOnlyTheTimesOfItsFields() throws IOException {
        ParsedFile file = parseText(
                "truck_id,observed_at_ms,rating,field_times_ms\nA,9,4,observed_at=9 rating=7 fixes=6 equipment=5 full_update=5\n");

        assertThat(file.updates())
                .extracting(Update::getFieldTimesMs)
                .containsExactly(FieldTimes.newBuilder().setRating(7).build());
    }

    @Test
    void refusesALastCoordinateThatIsShorterThanAllOthers() throws IOException {
        String text = "truck_id,lat,lon\nA,41.81,-87.61\nB,41.82,-87.62\nC,41.83,-87.63\nD,41.84,-8";

        assertThat(parseText(text).getTruckIds()).containsExactly("A", "B", "C");
        assertThat(parseText(text).errors()).singleElement().asString().contains("line 5", "truncated");
        assertThat(parseText(text + "\n").getTruckIds()).contains("D");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "truck_id,odometer,lat,lon,notes/A,12,045,41.7,-87.5,/",
                "truck_id,odometer,lat,lon,notes,driver/A,1,012,045,41.7,-87.5,,/",
                "truck_id,price,hours,notes/A,2,10,9,/",
                "truck_id,city,equipment,notes/A,Chicago, IL,reefer,/",
                "truck_id;site;lat;lon;notes/A;Dock;12;41.7;-87.5;/"
            })
    void refusesShiftedCellsThatEndInAnEmptyCell(String text) throws IOException {
        ParsedFile file = parseText(text.replace('/', '\n'));

        assertThat(file.updates()).isEmpty();
        assertThat(file.errors()).singleElement().asString().contains("line 2", "may be one value");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "truck_id,price,rating,hours,equipment,lat,lon,weight/A,2,4,8,van,41.2,-87.2,3,/B,2.1,4.8,9,van,41.5,-87.5,1,,,/",
                "truck_id,driver,equipment,price/A,Bob,reefer,2.1,/B,Ann,van,2,/",
                "truck_id,lat,lon,weight,notes/A,41.5,-87.5/B,41.6,-87.6",
                "truck_id,lat,lon,notes/A,41.5,-87.5,\"12 Main St,/Chicago, IL, 60601\"/B,41.6,-87.6,/"
            })
    void readsTrailingSeparatorsShortRowsAndMultiLineNotes(String text) throws IOException {
        ParsedFile file = parseMultilineText(text.replace('/', '\n'));

        assertThat(file.errors()).isEmpty();
        assertThat(file.getTruckIds()).containsExactly("A", "B");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "truck_id,rating,price,lon,lat/B,4.9,2.2,-87.7,41.9/",
                "Lon,Lat,Notes,Rating,Price,Truck/-87.7,41.9,,4.9,2.2,B/",
                "truck_id,price,rating,lat,lon,notes/B,2.2,4.9,41.9,-87.7,late/"
            })
    void readsRowsUnderTheHeaderAboveThem(String secondFile) throws IOException {
        String firstFile = "truck_id,price,rating,lat,lon\nA,2.1,4.8,41.8,-87.6\n";

        assertThat(parseText(firstFile + secondFile.replace('/', '\n')))
                .isEqualTo(parseText(firstFile + "B,2.2,4.9,41.9,-87.7\n"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "truck_id,lat,lon,notes/A,41,-87,\"/B,41,-87,/C,41,-87,\"/",
                "notes,truck_id,lat,lon/\",A,41,-87/\",B,41,-87/",
                "truck_id,notes,lat,lon/A,\"call,41,-87/B,53\",41,-87/",
                "truck_id,notes,lat,lon/A,\"Big Red, day cab,41,-87/B,width 102\",34,-118/",
                "truck_id,notes,lat,lon/A,\"Big Red, day cab,41,-87/B,low, 102\",34,-118/",
                "truck_id,notes,equipment,price/A,\",53,2/B,,48,3/C,\",53,4/",
                "truck_id,notes,price,rating/A,\"call,2/B,53\",3,4/",
                "truck_id, notes, price/A, \"call, 2/B, 53\", 3/",
                "truck_id,notes,price/A, \"call, 2/B, 53\", 3/",
                "truck_id,price,lat,lon,notes/A,2,41.5,-87.5,\"call first/B, 3, 42.5, -87.5, trailer 53\"/",
                "truck_id,price,notes/A, 2, \"call/B, 3, 53\"",
                "truck_id,price,lat,lon,notes/A,2,41.5,-87.5,\"Big Red, day cab/B,3,42.5,-87.5,trailer 53\"/",
                "truck_id,notes,price,lat,lon/A,\"call,2,41.5,-87.5/B, 53\",3,42.5,-87.5/",
                "truck_id,notes,equipment/A,\",van/B,\",reefer/"
            })
    void refusesStrayQuotesThatEncloseRows(String text) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> parseText(text.replace('/', '\n')))
                .withMessageContainingAll("line 2", "stray quotes");
    }

    @Test
    void strayQuotesAreRefusedForEveryColumnTextAndPadding() {
        List<String> texts = List.of("call", "Big Red, day cab", " 53", "low, 102");
        List<String> separators = List.of(",", ", ");
        for (int index = 1; index <= 4; index++) {
            for (List<String> parts : Lists.cartesianProduct(texts, texts, separators, separators)) {
                String text = String.join(
                        "\n",
                        joinRow(parts.get(2), index, "notes", "truck_id", "price", "lat", "lon"),
                        joinRow(parts.get(3), index, "\"" + parts.get(0), "A", "2", "41.5", "-87.5"),
                        joinRow(parts.get(3), index, parts.get(1) + "\"", "B", "3", "42.5", "-88.5"));

                assertThatIllegalArgumentException()
                        .as(text)
                        .isThrownBy(() -> parseText(text))
                        .withMessageContainingAll("line 2", "stray quotes");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"oops,41.5,-87.5", "2,415,-87.5", "2,41.5,", "-2,41.5,-87.5", "2.O,north,-87.5"})
    void strayQuotesAroundAnInvalidRowAreRefused(String invalidCells) {
        List<String> firstCells = List.of("3,42.5,-88.5", invalidCells);
        for (List<String> values : Lists.cartesianProduct(firstCells, List.of(invalidCells), List.of(",", ", "))) {
            for (String template : List.of(
                    "truck_id,price,lat,lon,notes/A,%s,\"call/B,%s,53\"/",
                    "truck_id,notes,price,lat,lon/A,\"call,wait,%2$s/B,tall,53\",3,42.5,-88.5/",
                    "truck_id,notes,price,lat,lon/A,\"call,%2$s/B,53\",3,42.5,-88.5/")) {
                String text = template.formatted(values.get(0), values.get(1))
                        .replace(",", values.get(2))
                        .replace('/', '\n');

                assertThatIllegalArgumentException()
                        .as(text)
                        .isThrownBy(() -> parseText(text))
                        .withMessageContainingAll("line 2", "stray quotes");
            }
        }
    }

    /** The same bytes are a valid note, as in {@code Chicago,IL,60601}. */
    @Test
    void strayQuotesAroundAnInvalidRowWithoutANumberAreRefused() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> parseText("truck_id,price,notes\nA,2,\"call\nB,unknown,53\"\n"));
    }

    /** The same bytes are a valid note, as in {@code Doors 3, 4, 5}. */
    @Test
    void strayQuotesAroundTheOnlyPaddedRowAreRefused() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> parseText("truck_id,price,notes\nA,2,\"call\nB, 3, 53\"\n"));
    }

    @Test
    void lineBreakIsRefusedAnywhereInALargeFile() throws IOException {
        String text = "truck_id,address,price\r\n"
                + IntStream.range(0, 20_000)
                        .mapToObj("T%d,\"Via Roma, 12\",2.1\r\n"::formatted)
                        .collect(Collectors.joining())
                + "A, \"call, 2\rB, 53\", 3\r\n";

        assertThat(parseMultilineText(text).updates()).hasSize(20_001);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> parseText(text))
                .withMessageContainingAll("line 20002", "stray quotes", "--multiline-cells");
    }

    @Test
    void headerWithALineBreakNeedsTheOptionToo() throws IOException {
        String text = "Fleet\nsite,\"driver\n\nname\",truck_id,\"price\nper mile\",notes\nYard,Ann,A,2,\n";

        assertThat(parseMultilineText(text)).isEqualTo(parseText("truck_id,price\nA,2\n"));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> parseText(text))
                .withMessageContainingAll("line 2", "--multiline-cells");
    }

    @Test
    void titleWithAnOpenQuoteIsSkipped() throws IOException {
        assertThat(parseText("\"Fleet report\ntruck_id,price\nA,2\n").getTruckIds())
                .containsExactly("A");
    }

    @ParameterizedTest
    @ValueSource(strings = {"0", "-1", "0000-00-00 00:00:00"})
    void placeholderTimeSkipsOnlyItsRow(String time) throws IOException {
        String text = "truck_id,time,lat,lon\nA,1700000000,41.7,-87.5\n";
        ParsedFile file = parseText(text + "A," + time + ",44,-80\n");

        assertThat(file.updates()).hasSize(1).isEqualTo(parseText(text).updates());
        assertThat(file.errors()).singleElement().asString().contains("line 3", "this update of truck");
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            7/1/2026 12:00 MST,                    2026-07-01T19:00:00Z
            7/1/2026 12:00 MDT,                    2026-07-01T18:00:00Z
            7/1/2026 12:00 est,                    2026-07-01T17:00:00Z
            7/1/2026 12:00 CST,                    2026-07-01T18:00:00Z
            7/1/2026 12:00 AST,                    2026-07-01T16:00:00Z
            7/1/2026 12:00 HST,                    2026-07-01T22:00:00Z
            1/1/2026 12:00 PDT,                    2026-01-01T19:00:00Z
            11/1/2026 1:30 CDT,                    2026-11-01T06:30:00Z
            7/1/2026 12:00 CEST,                   2026-07-01T10:00:00Z
            7/1/2026 12:00 GMT,                    2026-07-01T12:00:00Z
            7/1/2026 12:00 Mountain Standard Time, 2026-07-01T19:00:00Z
            7/1/2026 12:00 America/Denver,         2026-07-01T18:00:00Z
            """)
    void zoneNameHasItsOwnOffsetAllYear(String time, Instant expected) throws IOException {
        var options = new ImportOptions(
                null,
                UTF_8,
                null,
                "M/d/yyyy H:mm " + (time.endsWith("Time") ? "zzzz" : "z"),
                true,
                false,
                ParsedFile.DEFAULT_OPTIONS.columns());

        assertThat(ParsedFile.parseBytes(("truck_id,time\nA," + time).getBytes(UTF_8), options)
                        .updates())
                .extracting(Update::getObservedAtMs)
                .containsExactly(expected.toEpochMilli());
    }

    @ParameterizedTest
    @CsvSource({
        "A, 202607011200, --time-format",
        "A, 260701120000, --time-format",
        "3.56938E14, 1700000000, as text",
        "3.5e14, 1700000000, as text"
    })
    void refusesCompactDatesAndRoundedIds(String truckId, String time, String remedy) throws IOException {
        ParsedFile file = parseText("truck_id,time\n" + truckId + "," + time);

        assertThat(file.updates()).isEmpty();
        assertThat(file.errors()).singleElement().asString().contains(remedy);
    }

    @Test
    void idThatEndsInAnyWhiteSpaceSurvivesAnExport() throws IOException {
        for (char character = 1; character < Character.MAX_VALUE; character++) {
            if (Character.isWhitespace(character) || Character.isSpaceChar(character)) {
                Update truck = TRUCK.toBuilder().setTruckId("T" + character).build();

                assertThat(parseMultilineText(exportCsv(truck)).updates()).containsExactly(truck);
            }
        }
    }

    @Test
    void csvExportKeepsTheFieldTimesUntilTheTimeIsEdited() throws IOException {
        long olderMs = TRUCK.getObservedAtMs() - 5_000;
        Update truck = TRUCK.toBuilder()
                .setFieldTimesMs(FieldTimes.newBuilder().setFixes(olderMs).setFullUpdate(olderMs))
                .build();
        String text = exportCsv(truck);

        assertThat(parseText(text).updates()).containsExactly(truck);
        assertThat(parseText(text.replace(":20Z", ":21Z")).updates())
                .containsExactly(TRUCK.toBuilder()
                        .setObservedAtMs(TRUCK.getObservedAtMs() + 1_000)
                        .build());
        assertThat(parseText(text.replace("2023-11-14T22:13:20Z", "")).updates())
                .containsExactly(TRUCK.toBuilder().clearObservedAtMs().build());
    }

    private static String joinRow(String separator, int notesIndex, String notes, String... otherCells) {
        List<String> cells = Lists.newArrayList(otherCells);
        cells.add(notesIndex, notes);
        return String.join(separator, cells);
    }

    private static String exportCsv(Update truck) throws IOException {
        var output = new ByteArrayOutputStream();
        new FleetWriter(FileFormat.CSV, output)
                .writePage(ExportPage.newBuilder().addTrucks(truck).build());
        return output.toString(UTF_8);
    }
}
