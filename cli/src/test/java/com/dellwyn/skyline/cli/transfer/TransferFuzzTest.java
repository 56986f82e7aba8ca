package com.dellwyn.skyline.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.dellwyn.skyline.api.ExportPage;
import com.dellwyn.skyline.api.FieldTimes;
import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Update;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVPrinter;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.csv.QuoteMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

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
            ParsedFile file = ParsedFile.parseBytes(exportFleet(format, fleet), ParsedFile.MULTILINE_OPTIONS);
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
                ParsedFile file = ParsedFile.parseBytes(bytes, ParsedFile.MULTILINE_OPTIONS);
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

    /** The columns are shuffled and renamed. */
    @Test
    void mappedColumnsImportAsTheOriginalOnes() throws IOException {
        for (int seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT / 4; seed++) {
            var random = new Random(seed);
            List<Update> fleet = createFleet(random);
            List<CSVRecord> rows = CSVParser.parse(
                            new String(exportFleet(FileFormat.CSV, fleet), UTF_8).replaceFirst("^\ufeff", ""),
                            CSVFormat.RFC4180)
                    .getRecords();
            List<String> fieldNames = rows.getFirst().toList();
            List<Integer> order = new ArrayList<>(
                    IntStream.range(0, fieldNames.size()).boxed().toList());
            Collections.shuffle(order, random);
            // Each column may get the name of another field.
            List<String> names = new ArrayList<>(fieldNames);
            Collections.shuffle(names, random);
            List<String> assignments = new ArrayList<>();
            for (int index = 0; index < order.size(); index++) {
                if (random.nextBoolean()) {
                    names.set(index, "Column " + index);
                }
                assignments.add(fieldNames.get(order.get(index)) + "=" + names.get(index));
            }
            var text = new StringBuilder();
            try (CSVPrinter printer = CSVFormat.RFC4180
                    .builder()
                    .setQuoteMode(QuoteMode.ALL)
                    .get()
                    .print(text)) {
                printer.printRecord(names);
                for (CSVRecord row : rows.subList(1, rows.size())) {
                    printer.printRecord(order.stream().map(row::get));
                }
            }

            ParsedFile file = ParsedFile.parseBytes(
                    text.toString().getBytes(UTF_8),
                    new ImportOptions(
                            null, UTF_8, null, null, true, true, new ColumnMapping(assignments, List.of(), null)));

            assertThat(file.errors()).as("seed %d", seed).isEmpty();
            assertThat(file.updates()).as("seed %d", seed).containsExactlyInAnyOrderElementsOf(fleet);
        }
    }

    @ParameterizedTest
    @EnumSource
    void anyOptionsGiveUpdatesErrorsOrARefusalWithItsCause(FileFormat format) throws IOException {
        int updateCount = 0;
        for (int seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT / 5; seed++) {
            var random = new Random(seed);
            byte[] bytes = exportFleet(format, createFleet(random));
            try {
                ParsedFile file = ParsedFile.parseBytes(
                        random.nextBoolean() ? bytes : mutateBytes(bytes, random), createOptions(random));
                updateCount += file.updates().size();
                assertThat(file.errors())
                        .as("seed %d", seed)
                        .allMatch(error -> error.matches("(?s)line [1-9]\\d*: .+"));
            } catch (IllegalArgumentException e) {
                assertThat(e.getMessage()).as("seed %d", seed).containsPattern("^line \\d+: |^the file is |--[a-z]+");
            }
        }
        assertThat(updateCount).isGreaterThan(SEED_COUNT / 100);
    }

    /** A parser that takes quadratic time in the length of a cell would need hours here. */
    @ParameterizedTest
    @ValueSource(strings = {" ", "7", "7.", "$", "'", "-", "aB", "\u0301\u0316"})
    void longCellGivesUpdatesErrorsOrARefusal(String fragment) throws IOException {
        String cell = "1" + fragment.repeat(400_000 / fragment.length()) + "x";
        for (String name : List.of("price_per_mile", "lat", "observed_at", "equipment", "remove")) {
            ParsedFile file = ParsedFile.parseText("truck_id,%s\nT,%s\nT,2\n".formatted(name, cell));

            assertThat(file.updates()).isEmpty();
            assertThat(file.errors()).isNotEmpty().allMatch(error -> error.length() < 400);
        }
    }

    @Test
    void lineWithTooManyColumnsIsRefused() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> ParsedFile.parseText("title\ntruck_id,rating" + ",x".repeat(500_000)))
                .withMessage("line 2: it has 500002 columns; expected at most 16384");
    }

    private static ImportOptions createOptions(Random random) {
        boolean hasHeader = random.nextInt(4) > 0;
        List<Column> columns = List.of(Column.values());
        Supplier<String> fields = () ->
                random.nextInt(10) == 0 ? createText(random) : columns.get(random.nextInt(columns.size())).fieldName;
        Supplier<String> names = () -> hasHeader ? fields.get() : Integer.toString(random.nextInt(14));
        var mapping = new ColumnMapping(
                Stream.generate(() -> fields.get() + "=" + names.get())
                        .limit(random.nextInt(4))
                        .toList(),
                Stream.generate(names).limit(random.nextInt(3)).toList(),
                random.nextInt(4) == 0 ? createText(random) : null);
        String timeFormat = random.nextInt(4) > 0
                ? null
                : List.of("yyyy-MM-dd'T'HH:mm:ss[.SSS]X", "M/d/yyyy H:mm", "y", "")
                                .get(random.nextInt(4))
                        + (random.nextBoolean() ? "" : createText(random));
        return new ImportOptions(
                null,
                UTF_8,
                random.nextBoolean() ? null : ZoneId.of("America/Chicago"),
                timeFormat,
                hasHeader,
                true,
                mapping);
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
        new FleetWriter(format, output)
                .writePage(ExportPage.newBuilder()
                        .addAllTrucks(fleet)
                        .setTotalTruckCount(fleet.size())
                        .build());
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
