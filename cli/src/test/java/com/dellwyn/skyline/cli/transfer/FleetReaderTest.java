package com.dellwyn.skyline.cli.transfer;

import static com.dellwyn.skyline.cli.transfer.ParsedFile.DEFAULT_OPTIONS;
import static com.dellwyn.skyline.cli.transfer.ParsedFile.parseBytes;
import static com.dellwyn.skyline.cli.transfer.ParsedFile.parseText;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Update;
import java.io.IOException;
import java.time.ZoneId;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

final class FleetReaderTest {
    private static final long TIME_MS = 1_700_000_000_000L;
    private static final String HEADER = "truck_id,price_per_mile,rating,hours_left,lat,lon,weight\n";
    private static final String ROWS = """
            Å1,2.5,4.5,8,41.5,-87.25,3
            Å1,2.5,4.5,8,41.75,-87.5,1
            B,1.125,4,10,40,-88,
            """;
    private static final String CLEAN = HEADER + ROWS;
    private static final List<Update> EXPECTED = List.of(
            createTruck("Å1", 2.5, 4.5, 8)
                    .addFixes(Fix.newBuilder().setLat(41.5).setLon(-87.25).setWeight(3))
                    .addFixes(Fix.newBuilder().setLat(41.75).setLon(-87.5).setWeight(1))
                    .build(),
            createTruck("B", 1.125, 4, 10)
                    .addFixes(Fix.newBuilder().setLat(40).setLon(-88))
                    .build());

    static Stream<String> listEquivalentFiles() {
        return Stream.of(
                CLEAN,
                CLEAN.strip(),
                "\ufeff" + CLEAN.replace("\n", "\r\n"),
                CLEAN.replace('\n', '\r'),
                CLEAN.replace(',', '\t'),
                CLEAN.replace(',', '|'),
                CLEAN.replace(",", " , "),
                CLEAN.replace("\n", ",,\n"),
                CLEAN.replace("\n", "\n\n,,,,,,\n"),
                CLEAN.replaceAll("[^,\n]+", "\"$0\""),
                "sep=;\n" + CLEAN.replace(',', ';').replace('.', ','),
                "Fleet report,,,\n\"Week 5\",,,\n,,,\n" + CLEAN,
                "Truck ID,Price per Mile,RATING,Hours-Left,Latitude,Lng,Weight\n" + ROWS,
                CLEAN.replace("2.5", "$2.50").replace("-87", "\u221287").replace(",8,", ",8.0E+00,"),
                CLEAN.replace("\nB", "\n" + HEADER + "B"),
                HEADER + "Å1,2.5,4.5,8,41.5,-87.25,3\nB,1.125,4,10,40,-88\nÅ1,,,,41.75,-87.5,1\n",
                """
                {"truck_id": "Å1", "price_per_mile": 2.5, "rating": "4.5", "hoursLeft": 8, "equipment": null,\
                 "fixes": [{"lat": 41.5, "lon": -87.25, "weight": 3}, {"lat": 41.75, "lon": -87.5, "weight": 1}]}

                {"truck_id": "B", "price_per_mile": 1.125, "rating": 4, "hours_left": 10, "lat": 40, "lon": -88}
                """);
    }

    @ParameterizedTest
    @MethodSource("listEquivalentFiles")
    void readsEquivalentFilesAlike(String text) throws IOException {
        assertThat(parseText(text)).isEqualTo(new ParsedFile(EXPECTED, List.of()));
    }

    @Test
    void decodesByByteOrderMarkOrOptionAndNamesUndecodableRows() throws IOException {
        var latinOptions = new ImportOptions(null, ISO_8859_1, null, null, true, false, DEFAULT_OPTIONS.columns());
        assertThat(parseBytes(CLEAN.getBytes(UTF_16), DEFAULT_OPTIONS).updates())
                .isEqualTo(EXPECTED);
        assertThat(parseBytes(CLEAN.getBytes(ISO_8859_1), latinOptions).updates())
                .isEqualTo(EXPECTED);

        ParsedFile file = parseBytes(CLEAN.getBytes(ISO_8859_1), DEFAULT_OPTIONS);
        assertThat(file.getTruckIds()).containsExactly("B");
        assertThat(file.errors().getFirst()).startsWith("line 2: truck_id").contains("--encoding");
    }

    @Test
    void rowsAgreeOnlyOnEquipmentThatIsStoredAlike() throws IOException {
        ParsedFile file = parseText("truck_id,equipment\nA,Dry Van\nA,dry-van\nB,van 53+\nB,van 53\n");

        assertThat(file.getTruckIds()).containsExactly("A");
        assertThat(file.errors()).singleElement().asString().startsWith("line 5: equipment is \"van 53\"");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            A,cheap,4,8,41,-88,1     | price_per_mile is "cheap"; expected a decimal number
            A,NaN,4,8,41,-88,1       | price_per_mile is "NaN"
            A,2d,4,8,41,-88,1        | price_per_mile is "2d"
            A,2,4,8,41,-88,"1,500"   | its separator is ambiguous: write 1500 or 1.5000
            A,2,4,8,"41,5",-88,1.500 | weight is "1.500"; its separator is ambiguous
            A,2,4,8,41,,1            | lon is missing
            A,2,4,8,41,-88,1,9       | cell 8 is "9"
            A,3,4,8,41,-88,1         | price_per_mile is "3.0"; an earlier row of this truck, from line 2 on, has "2.0"
            """)
    void skipsTheWholeTruckOfABadRow(String badRow, String message) throws IOException {
        ParsedFile file =
                ParsedFile.parseMultilineText(HEADER + "A,2,4,8,42,-88,1\n\"B\nC\",2,4,8,41,-88,1\n\n" + badRow);

        assertThat(file.getTruckIds()).containsExactly("B\nC");
        assertThat(file.errors())
                .singleElement()
                .asString()
                .startsWith("line 6: ")
                .contains(message);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"truck_id": "A", "ratng": 4}                      | field "ratng" is unknown
            {"truck_id": "A", "rating": 4, "rating": 5}        | rating is given twice
            {"truck_id": "A", "rating": [4]}                   | rating is "["
            {"truck_id": "A", "fixes": []}                     | fixes is malformed
            {"truck_id": "A", "fixes": [{}]}                   | fixes[0] is empty
            {"truck_id": "A", "fixes": [{"lat": 1}]}           | lon is missing
            {"lat": 1, "lon": 2, "fixes": [{"lat": 1, "lon": 2}]} | both fixes and a plain lat
            {"truck_id": "A"} {"truck_id": "C"}                | text follows the object
            {"truck_id": "A"                                   | malformed JSON
            {"rating": 4}                                      | truck_id is missing
            7                                                  | not a JSON object
            """)
    void skipsABadJsonLine(String badLine, String message) throws IOException {
        ParsedFile file = parseText("{\"truck_id\": \"B\"}\n" + badLine + "\n{\"truck_id\": \"D\"}");

        assertThat(file.getTruckIds()).containsExactly("B", "D");
        assertThat(file.errors())
                .singleElement()
                .asString()
                .startsWith("line 2: ")
                .contains(message);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            \\n                                  | the file is empty
            A,2,4                                | no header was found
            truck_id,ratng,lat                   | line 1: column "ratng" is unknown
            truck_id,lat,Latitude                | sets the same field as column "lat"
            truck_id,rating\\nA,4\\n"B,4\\nC,4   | line 3: a quoted cell has no closing quote
            [{"truck_id": "A"}]                  | expected JSON Lines
            """)
    void refusesAMalformedFile(String text, String message) {
        assertThatThrownBy(() -> parseText(text.replace("\\n", "\n")))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(message);
    }

    @Test
    void numbersTheLinesOfALargeFile() throws IOException {
        String rows = "truck_id,rating\n" + "A,4\n".repeat(200_000);

        assertThat(parseText(rows + "B,x").errors()).singleElement().asString().startsWith("line 200002: rating");
        assertThatThrownBy(() -> parseText(rows + "\"B,4"))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageStartingWith("line 200002: a quoted cell");
    }

    @Test
    void refusesAnOversizedLine() {
        assertThatThrownBy(() -> parseText(HEADER + "x".repeat(LineLimitReader.MAX_LINE_LENGTH + 1)))
                .hasMessageStartingWith("line 2 is too long");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "1700000000",
                "1700000000.000",
                "1700000000000",
                "2023-11-14T22:13:20Z",
                "2023-11-14T22:13:20.000Z",
                "2023-11-14T22:13:20.0001Z",
                "2023-11-14t22:13:20.000z",
                "2023-11-14 16:13:20-06:00",
                "2023-11-14 16:13:20 -0600",
                "2023/11/14 22:13:20 UTC"
            })
    void readsTimes(String time) throws IOException {
        assertThat(parseText("truck_id,observed_at\nA," + time).updates())
                .extracting(Update::getObservedAtMs)
                .containsExactly(TIME_MS);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            2023-11-14 22:13:20   | --time-zone
            01/02/2024 10:00      | --time-format
            2023-02-30T10:00:00Z  | expected RFC 3339
            1.7E+12               | its last digits are missing
            45244.92              | epoch seconds or milliseconds after 1973
            """)
    void refusesAmbiguousTimes(String time, String message) throws IOException {
        ParsedFile file = parseText("truck_id,observed_at\nA," + time);
        assertThat(file.updates()).isEmpty();
        assertThat(file.errors()).singleElement().asString().contains(time, message);
    }

    @Test
    void appliesTheTimeOptionsAndIgnoredColumns() throws IOException {
        var options = new ImportOptions(
                null,
                UTF_8,
                ZoneId.of("America/Chicago"),
                "M/d/yyyy H:mm:ss",
                true,
                false,
                new ColumnMapping(List.of(), List.of("Driver"), null));
        String text = "truck_id,time,driver\nA,11/14/2023 16:13:20,Ann\nB,11/5/2023 1:30:00,Bo";
        ParsedFile file = parseBytes(text.getBytes(UTF_8), options);

        assertThat(file.updates()).extracting(Update::getObservedAtMs).containsExactly(TIME_MS);
        assertThat(file.errors()).singleElement().asString().contains("line 3", "clock change");
    }

    @Test
    void ordersATrucksUpdatesByTimeAndRefusesMixedTimes() throws IOException {
        ParsedFile file =
                parseText("truck_id,observed_at_ms,rating,remove\nA,30,,TRUE\nA,10,4,\nB,5,4,\nB,,3,\nA,20,5,");

        assertThat(file.updates()).extracting(Update::getObservedAtMs).containsExactly(10L, 20L, 30L);
        assertThat(file.updates().getLast().getRemove()).isTrue();
        assertThat(file.errors()).singleElement().asString().startsWith("line 5: the time is missing, but line 4");
    }

    @Test
    void addsTheWeightsOfRepeatedFixes() throws IOException {
        ParsedFile file =
                parseText("truck_id,lat,lon,weight\n" + "A,41,-88,\n".repeat(40) + "A,42,-88,2\nA,42,-88,-1\n");

        assertThat(file.updates().getFirst().getFixesList())
                .extracting(Fix::getWeight)
                .containsExactly(40.0, 2.0, -1.0);
    }

    @Test
    void refusesOnlyIdsThatASpreadsheetRounded() throws IOException {
        ParsedFile file = parseText("truck_id;rating\n3.56938E+14;4\n3,5e+14;4\n'1E+15;4\n12E5;4\n17.0;4\n");

        assertThat(file.getTruckIds()).containsExactly("1E+15", "12E5");
        assertThat(file.errors()).hasSize(3).allMatch(error -> error.contains("save the column as text"));
    }

    private static Update.Builder createTruck(String truckId, double price, double rating, double hoursLeft) {
        return Update.newBuilder()
                .setTruckId(truckId)
                .setPricePerMile(price)
                .setRating(rating)
                .setHoursLeft(hoursLeft);
    }
}
