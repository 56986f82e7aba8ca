package com.dellwyn.skyline.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Update;
import java.io.IOException;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ColumnMappingTest {
    private static final Update EXPECTED = Update.newBuilder()
            .setTruckId("17")
            .setObservedAtMs(1_700_000_000_000L)
            .addFixes(Fix.newBuilder().setLat(41.5).setLon(-87.5).setAccuracyMeters(12))
            .build();

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            time,lat,lon,accuracy\\n1700000000,41.5,-87.5,12 | true | | | 17
            id,deviceId,fixTime,valid,latitude,longitude,accuracy\\n9001,17,1700000000,true,41.5,-87.5,12 | true | truck_id=deviceId time=fixTime | |
            id,time,lat,lon,accuracy,valid,speed,driver\\n17,1700000000,41.5,-87.5,12,true,50,Ann | true | | |
            truck_id,driver_id,time,server_time,lat,lon,accuracy\\n17,3,1700000000,1,41.5,-87.5,12 | true | | |
            id,driver_id,time,lat,lon,accuracy\\n17,3,1700000000,41.5,-87.5,12 | true | | driver_id |
            id,time,lon,lat,accuracy\\n17,1700000000,41.5,-87.5,12 | true | lat=lon lon=lat | |
            17,2023-11-14 22:13:20,-87.5,41.5,12,x | false | truck_id=1 time=2 lon=3 lat=4 accuracy=5 | |
            \\n1700000000;41,5;-87,5;12,0;a,b | false | time=1 lat=2 lon=3 accuracy=4 | | 17
            {"id": 9001, "deviceId": 17, "t": 1700000000, "lat": 41.5, "lon": -87.5, "accuracy": 12} | true | truck_id=deviceId time=t | |
            {"time": 1700000000, "fixes": [{"lat": 41.5, "lon": -87.5, "accuracy_meters": 12}]} | true | | | 17
            """)
    void readsTheStatedColumns(String text, boolean hasHeader, String assignments, String ignoredNames, String truckId)
            throws IOException {
        assertThat(parseText(text, hasHeader, assignments, ignoredNames, truckId))
                .isEqualTo(new ParsedFile(List.of(EXPECTED), List.of()));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            id,deviceId,lat,lon         | true  |                   |          |    | either "id" or "deviceId" may be the truck id
            id,deviceId,lat,lon         | true  |                   | deviceId |    | either "id" or "deviceId" may be the truck id
            ID,DEVICEID,lat,lon         | true  |                   |          |    | either "ID" or "DEVICEID"
            truck,fixTime,lat,lon       | true  |                   |          |    | "fixTime" is unknown, and resembles observed_at
            truck,lat,lon,availabel     | true  |                   |          |    | resembles available
            truck,lat,lon,accuracy_feet | true  |                   |          |    | resembles accuracy_meters
            Vehicle No,lat,lon          | true  |                   |          |    | resembles truck_id
            time,lat,lon                | true  |                   |          |    | line 1: no column holds truck_id
            truck,lat,lon               | true  |                   |          | 17 | column "truck" and --truck-id both set truck_id
            truck,lat,lon               | true  | time=when         |          |    | --columns names "when", but the columns are
            truck,lat,lon               | true  | speed=lat         |          |    | --columns has "speed=lat"; expected FIELD=COLUMN
            truck,lat,lon               | true  | lat=lat lon=lat   |          |    | has already named
            17,41,-87                   | true  |                   |          |    | --no-header
            17,41,-87                   | false | lat=latitude      |          |    | --no-header requires --columns with positions
            17,41,-87                   | false | lat=2 lon=3       |          |    | no column holds truck_id
            17,41,-87                   | false | id=1 lat=2 lon=4  |          |    | has the 4 cells
            """)
    void refusesToGuess(
            String text, boolean hasHeader, String assignments, String ignoredNames, String truckId, String message) {
        assertThatThrownBy(() -> parseText(text, hasHeader, assignments, ignoredNames, truckId))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(message);
    }

    private static ParsedFile parseText(
            String text, boolean hasHeader, String assignments, String ignoredNames, String truckId)
            throws IOException {
        var mapping = new ColumnMapping(splitWords(assignments), splitWords(ignoredNames), truckId);
        return ParsedFile.parseBytes(
                text.replace("\\n", "\n").getBytes(UTF_8),
                new ImportOptions(null, UTF_8, ZoneOffset.UTC, null, hasHeader, false, mapping));
    }

    private static List<String> splitWords(String text) {
        return text == null ? List.of() : List.of(text.split(" "));
    }
}
