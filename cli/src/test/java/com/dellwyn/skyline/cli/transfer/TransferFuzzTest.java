package com.dellwyn.skyline.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.FieldTimes;
import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Update;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Seeded tests of export and import. The system properties {@code fuzz.firstSeed} and {@code fuzz.seeds} select other seeds. */
final class TransferFuzzTest {
    private static final int FIRST_SEED = Integer.getInteger("fuzz.firstSeed", 0);
    private static final int SEED_COUNT = Integer.getInteger("fuzz.seeds", 2_000);
    private static final List<String> FRAGMENTS = List.of(
            "'",
            "\"",
            ",",
            ";",
            "|",
            "\t",
            "\n",
            "\r",
            " ",
            "\u00a0",
            "\ufeff",
            "\ufffd",
            "\0",
            "=",
            "+",
            "-",
            "@",
            "#",
            "0",
            "7",
            ".",
            "E",
            "e99",
            "/",
            ":",
            "\\",
            "{",
            "}",
            "[",
            "]",
            "T",
            "é",
            "車",
            "🚚",
            "truck_id",
            "null");

    @ParameterizedTest
    @EnumSource
    void exportImportsBackToEqualUpdates(FileFormat format) throws IOException {
        for (int seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
            var random = new Random(seed);
            List<Update> fleet = createFleet(random).stream()
                    .map(truck -> format == FileFormat.CSV ? truck : addBackupState(truck, random))
                    .toList();
            ParsedFile file = ParsedFile.parseBytes(exportFleet(format, fleet), ParsedFile.DEFAULT_OPTIONS);
            assertThat(file.errors()).as("seed %d", seed).isEmpty();
            assertThat(file.updates()).as("seed %d", seed).containsExactlyInAnyOrderElementsOf(fleet);
        }
    }

    @Test
    void noTextCellStartsAFormulaOrLosesLeadingZeros() throws IOException {
        for (int seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
            String text = new String(exportFleet(FileFormat.CSV, createFleet(new Random(seed))), UTF_8);
            for (CSVRecord row : CSVParser.parse(text, CSVFormat.RFC4180)) {
                assertThat(List.of(row.get(0), row.get(4)))
                        .as("seed %d", seed)
                        .noneMatch(cell -> cell.matches("(?s)[-=+@\\s].*|0\\d+"));
            }
        }
    }

    /** A corrupt file gives updates, errors with line numbers, or one refusal. Any other exception fails the test. */
    @ParameterizedTest
    @EnumSource
    void corruptFileNeverCrashesTheReader(FileFormat format) throws IOException {
        int errorCount = 0;
        for (int seed = FIRST_SEED; seed < FIRST_SEED + 5 * SEED_COUNT; seed++) {
            var random = new Random(seed);
            byte[] bytes = exportFleet(format, createFleet(random));
            for (int count = 1 + random.nextInt(4); count > 0; count--) {
                bytes = mutateBytes(bytes, random);
            }
            try {
                ParsedFile file = ParsedFile.parseBytes(bytes, ParsedFile.DEFAULT_OPTIONS);
                errorCount += file.errors().size();
                assertThat(file.errors())
                        .as("seed %d", seed)
                        .allMatch(error -> error.matches("(?s)line [1-9]\\d*: .+"));
                assertThat(file.getTruckIds()).as("seed %d", seed).doesNotContain("");
            } catch (IllegalArgumentException e) {
                assertThat(e.getMessage()).as("seed %d", seed).matches("(?s)(line \\d+|no header|the file is).*");
            }
        }
        assertThat(errorCount).isGreaterThan(SEED_COUNT);
    }

    private static byte[] mutateBytes(byte[] bytes, Random random) {
        int start = random.nextInt(bytes.length + 1);
        int end = random.nextInt(20) == 0 ? bytes.length : Math.min(bytes.length, start + random.nextInt(4));
        var mutated = new ByteArrayOutputStream();
        mutated.writeBytes(Arrays.copyOf(bytes, start));
        mutated.writeBytes(
                random.nextBoolean() ? createText(random).getBytes(UTF_8) : new byte[] {(byte) random.nextInt()});
        mutated.writeBytes(Arrays.copyOfRange(bytes, end, bytes.length));
        return mutated.toByteArray();
    }

    private static byte[] exportFleet(FileFormat format, List<Update> fleet) throws IOException {
        var output = new ByteArrayOutputStream();
        new FleetWriter(format, output).writeTrucks(fleet);
        return output.toByteArray();
    }

    private static List<Update> createFleet(Random random) {
        List<Update> fleet = new ArrayList<>();
        for (int count = 1 + random.nextInt(5); count > 0; count--) {
            Update.Builder truck = Update.newBuilder()
                    .setTruckId(createText(random))
                    .setPricePerMile(random.nextInt(1_000_001) / 1e3)
                    .setRating(random.nextInt(501) / 1e2)
                    .setHoursLeft(random.nextInt(10_001) / 1e2)
                    .setObservedAtMs(random.nextLong(1L << random.nextInt(43)));
            if (random.nextBoolean()) {
                truck.setAvailable(random.nextBoolean());
            }
            if (random.nextInt(5) == 0) {
                truck.setExpired(true);
            }
            if (random.nextBoolean()) {
                truck.setEquipment(createText(random));
            }
            for (int fixCount = 1 + random.nextInt(random.nextInt(10) == 0 ? 32 : 3); fixCount > 0; fixCount--) {
                truck.addFixes(Fix.newBuilder()
                        .setLat(random.nextInt(-900_000_000, 900_000_001) / 1e7)
                        .setLon(random.nextInt(-1_000, 1_000) / 1e7)
                        .setWeight(Math.pow(10, random.nextDouble(-12, 12))));
            }
            if (fleet.stream().noneMatch(other -> other.getTruckId().equals(truck.getTruckId()))) {
                fleet.add(truck.build());
            }
        }
        return fleet;
    }

    /** Adds what only JSON Lines holds: field times, removals, and missing and cleared fields. */
    private static Update addBackupState(Update truck, Random random) {
        Update.Builder update = truck.toBuilder().setRemove(random.nextInt(4) == 0);
        for (String name : List.of("price_per_mile", "rating", "hours_left", "fixes")) {
            if (random.nextInt(4) == 0) {
                update.clearField(Update.getDescriptor().findFieldByName(name));
            }
        }
        if (random.nextInt(4) == 0) {
            update.setEquipment("");
        }
        FieldTimes.Builder times = FieldTimes.newBuilder();
        FieldTimes.getDescriptor().getFields().stream()
                .filter(_ -> random.nextInt(3) == 0)
                .forEach(field -> times.setField(field, random.nextLong(1L << random.nextInt(43))));
        return update.setFieldTimesMs(times).build();
    }

    private static String createText(Random random) {
        var text = new StringBuilder();
        for (int count = 1 + random.nextInt(4); count > 0; count--) {
            text.append(FRAGMENTS.get(random.nextInt(FRAGMENTS.size())));
        }
        return text.toString();
    }
}
