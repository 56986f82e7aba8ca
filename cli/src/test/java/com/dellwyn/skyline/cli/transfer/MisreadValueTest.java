package com.dellwyn.skyline.cli.transfer;

import static com.dellwyn.skyline.cli.transfer.ParsedFile.parseText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.api.Update;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Values that other programs write, and whose literal reading is not what their author means. */
final class MisreadValueTest {
    @ParameterizedTest
    @ValueSource(strings = {"123456.0", "1.23457E+11", "NULL", "\\N", "#N/A", "#REF!", "NaN"})
    void refusesAConvertedNumberOrAPlaceholderAsAName(String cell) throws IOException {
        for (String column : new String[] {"truck_id", "carrier_id", "equipment", "tags"}) {
            String header = (column.equals("truck_id") ? "equipment," : "truck_id,") + column + ",price\n";
            ParsedFile file = parseText(header + "T1," + cell + ",2\n");

            assertThat(file.updates()).isEmpty();
            assertThat(file.errors()).singleElement().asString().contains(column + " is \"" + cell);
            assertThat(parseText(header + "T1,'" + cell + ",2\n").updates()).hasSize(1);
        }
    }

    @Test
    void refusesAFloatingPointCarrierInJson() throws IOException {
        ParsedFile file = parseText("{\"truck_id\": \"T1\", \"carrier_id\": 123456.0}\n");

        assertThat(file.errors()).singleElement().asString().contains("carrier_id is \"123456.0\"");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Price (€)", "Price per mile (¢)", "£ price", "Rating %"})
    void refusesAColumnInAnotherUnit(String name) {
        assertThatThrownBy(() -> parseText("truck_id," + name + "\nT1,2\n")).hasMessageContaining(name);
    }

    @Test
    void readsTheDollarColumnBesideAnotherCurrency() throws IOException {
        assertThat(parseText("truck_id,Price (€),Price ($)\nT1,1.8,2\n").updates())
                .map(Update::getPricePerMile)
                .containsExactly(2.0);
    }

    @Test
    void refusesAnotherCurrencyInAColumnOfAnyName() throws IOException {
        ParsedFile file = parseText("truck_id,price,Währung\nT1,2,USD\nT2,2,EUR\nT3,2,Euro\n");

        assertThat(file.getTruckIds()).containsExactly("T1");
        assertThat(file.errors()).hasSize(2).first().asString().contains("Währung", "EUR");
    }

    @Test
    void refusesAThousandsSeparatorBeforeTheFirstDecimalComma() throws IOException {
        String text = "truck_id;accuracy;lat;lon\nT1;1.500;41,5;-87,5\nT2;20;41,5;-87,5\n";

        assertThat(parseText(text).getTruckIds()).containsExactly("T2");
        assertThat(parseText(text).errors()).singleElement().asString().contains("line 2", "1.500", "ambiguous");
        assertThat(parseText(text.replace(',', '.')).getTruckIds()).containsExactly("T1", "T2");
    }

    @Test
    void namesATruncatedGzipFile(@TempDir Path directory) throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (var gzip = new GZIPOutputStream(bytes)) {
            gzip.write("truck_id,price\nT1,2\n".getBytes(StandardCharsets.UTF_8));
        }
        for (int length = 2; length < bytes.size(); length++) {
            Path path = Files.write(directory.resolve("fleet.csv.gz"), Arrays.copyOf(bytes.toByteArray(), length));

            assertThatThrownBy(() -> new InputFile(path).getContent().readAllBytes())
                    .hasMessage(path + " is truncated");
        }
    }
}
