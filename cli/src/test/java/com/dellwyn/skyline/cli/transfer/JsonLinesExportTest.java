package com.dellwyn.skyline.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.api.ExportPage;
import com.dellwyn.skyline.api.FieldTimes;
import com.dellwyn.skyline.api.Update;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the reader makes of a whole, a truncated and an edited JSON Lines export. */
final class JsonLinesExportTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 6})
    void exportIsVerifiedOnlyWithAllItsLines(int lineCount) throws IOException {
        List<String> lines = exportLines(lineCount);

        assertThat(readExport(lines.reversed())).isTrue();
        for (int index = 1; index < lineCount; index++) {
            for (List<String> part : List.of(lines.subList(0, index), lines.subList(index, lineCount))) {
                assertThatThrownBy(() -> readExport(part)).hasMessageContaining("its last line");
            }
        }
    }

    @Test
    void lineWithoutItsFieldTimesIsAnOrdinaryUpdate() throws IOException {
        for (String line : exportLines(2)) {
            String editedLine = line.replace(",\"field_times_ms\":{}", "");

            assertThat(ExportReader.isJsonLinesExport(editedLine)).isFalse();
            assertThat(ParsedFile.parseText(editedLine).errors()).isEmpty();
        }
    }

    private static boolean readExport(List<String> lines) throws IOException {
        return ExportReader.readExport(
                new ByteArrayInputStream(String.join("\n", lines).getBytes(UTF_8)), _ -> {});
    }

    /** Each line has a page of its own, and the last one is a removal. */
    private static List<String> exportLines(int lineCount) throws IOException {
        var output = new ByteArrayOutputStream();
        var writer = new FleetWriter(FileFormat.JSONL, output);
        for (int index = 1; index <= lineCount; index++) {
            Update.Builder update = Update.newBuilder()
                    .setTruckId("T" + index)
                    .setObservedAtMs(1_700_000_000_000L)
                    .setFieldTimesMs(FieldTimes.getDefaultInstance());
            var page = ExportPage.newBuilder().setTotalTruckCount(lineCount - 1).setTotalAbsentTruckCount(1);
            writer.writePage((index < lineCount
                            ? page.addTrucks(update.setRating(4))
                            : page.addAbsentTrucks(update.setRemove(true)))
                    .build());
        }
        return output.toString(UTF_8).lines().toList();
    }
}
