package com.dellwyn.skyline.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.api.SkylineRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

final class FilterOptionsTest {
    @TempDir
    Path directory;

    @Test
    void readsCarriersAsAnExportWritesThem() throws IOException {
        assertThat(readFile("\"Acme, Inc.\"\n'007\n\"The \"\"Best\"\"\"\nBolt, LLC\n"))
                .containsExactly("Acme, Inc.", "007", "The \"Best\"", "Bolt, LLC");
        assertThat(parseExcludedCarriers("--exclude-carriers", "\"Acme, Inc.\",Bolt"))
                .containsExactly("Acme, Inc.", "Bolt");
    }

    @Test
    void refusesAFloatingPointCarrierInAFile() {
        assertThatThrownBy(() -> readFile("123456.0\n")).hasMessageContaining("carrier_id is \"123456.0\"");
    }

    @ParameterizedTest
    @ValueSource(strings = {"007,", "007;fraud", "007\tfraud", "\"Acme, Inc.\",\"fraud\""})
    void refusesALineOfSeveralCells(String line) {
        assertThatThrownBy(() -> readFile(line + "\n")).hasMessageContainingAll(line, "expected one id per line");
    }

    private List<String> readFile(String text) throws IOException {
        Path file = Files.writeString(directory.resolve("carriers.csv"), text);
        return parseExcludedCarriers("--exclude-carriers-file", file.toString());
    }

    private static List<String> parseExcludedCarriers(String... arguments) {
        SkylineRequest.Builder request = SkylineRequest.newBuilder();
        CommandLine.populateCommand(new FilterOptions(), arguments).setFilters(request);
        return request.getExcludeCarriers().getNamesList();
    }
}
