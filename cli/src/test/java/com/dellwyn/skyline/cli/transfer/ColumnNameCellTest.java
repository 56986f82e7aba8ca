package com.dellwyn.skyline.cli.transfer;

import static com.dellwyn.skyline.cli.transfer.ParsedFile.parseText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A bad row has cells that are also names of columns. */
class ColumnNameCellTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "truck_id,available,equipment\nT1,yes,van\nT2,expired,Truck\nT3,no,van\n",
                "truck_id,price,available,equipment\n1,2.1,yes,van\n2,2.2,expired,Truck\n3,2.3,no,van\n"
            })
    void rowThatResemblesItsNeighborsIsReportedByLine(String text) throws IOException {
        ParsedFile file = parseText(text);

        assertThat(file.updates()).hasSize(2);
        assertThat(file.errors()).singleElement().asString().contains("3", "available", "expired");
    }

    @ParameterizedTest
    @ValueSource(strings = {"T1,yes,van\nq1", "1,yes,van\n2024"})
    void rowThatMayBeAHeaderStopsTheImport(String rows) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> parseText("truck_id,available,equipment\n" + rows + ",expired,Truck\n7,no,T3\n"))
                .withMessageContaining("line 3: the row holds column names");
    }

    @Test
    void headerThatIsJoinedToAShortRowStopsTheImport() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> parseText("truck_id,price,equipment,lat\nT0,1,,\nT1,2,truck_id,rating\nT2,4\n"))
                .withMessageContaining("line 3: the row holds column names");
    }
}
