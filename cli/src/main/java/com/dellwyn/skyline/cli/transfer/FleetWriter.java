package com.dellwyn.skyline.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Update;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.List;
import org.apache.commons.csv.CSVFormat;

/** Writes full updates in a form that {@link FleetReader} reads back to equal updates. */
final class FleetWriter {
    private static final String CSV_HEADER =
            "truck_id,price_per_mile,rating,hours_left,equipment,observed_at,lat,lon,weight\n";

    private final FileFormat format;
    private final OutputStream output;
    private final StringBuilder text = new StringBuilder();

    FleetWriter(FileFormat format, OutputStream output) {
        this.format = format;
        this.output = output;
        text.append(format == FileFormat.CSV ? CSV_HEADER : "");
    }

    /** Writes {@code trucks}. The first call also writes the header. */
    void writeTrucks(List<Update> trucks) throws IOException {
        for (Update truck : trucks) {
            switch (format) {
                case CSV -> appendRows(truck);
                case JSONL -> appendLine(truck);
            }
        }
        output.write(text.toString().getBytes(UTF_8));
        text.setLength(0);
    }

    private void appendRows(Update truck) throws IOException {
        var prefix = new StringBuilder();
        appendTextCell(prefix, truck.getTruckId());
        prefix.append(',').append(truck.getPricePerMile());
        prefix.append(',').append(truck.getRating());
        prefix.append(',').append(truck.getHoursLeft()).append(',');
        appendTextCell(prefix, truck.getEquipment());
        // A spreadsheet would round 13 digits of epoch milliseconds; it keeps RFC 3339 as text.
        prefix.append(',').append(Instant.ofEpochMilli(truck.getObservedAtMs())).append(',');
        for (Fix fix : truck.getFixesList()) {
            text.append(prefix).append(fix.getLat());
            text.append(',').append(fix.getLon());
            text.append(',').append(getWeight(fix)).append('\n');
        }
    }

    private static void appendTextCell(StringBuilder row, String value) throws IOException {
        String cell = SpreadsheetText.escapeCell(value);
        if (cell.indexOf(';') >= 0 || cell.indexOf('\t') >= 0) {
            // A spreadsheet that splits at these characters would otherwise see the rest as a cell of its own.
            row.append('"').append(cell.replace("\"", "\"\"")).append('"');
        } else if (!cell.isEmpty()) {
            CSVFormat.RFC4180.print(cell, row, true);
        }
    }

    private void appendLine(Update truck) {
        text.append("{\"truck_id\":\"");
        JsonStringEncoder.getInstance().quoteAsString(truck.getTruckId(), text);
        text.append("\",\"price_per_mile\":").append(truck.getPricePerMile());
        text.append(",\"rating\":").append(truck.getRating());
        text.append(",\"hours_left\":").append(truck.getHoursLeft());
        if (!truck.getEquipment().isEmpty()) {
            text.append(",\"equipment\":\"");
            JsonStringEncoder.getInstance().quoteAsString(truck.getEquipment(), text);
            text.append('"');
        }
        text.append(",\"observed_at_ms\":").append(truck.getObservedAtMs());
        String separator = ",\"fixes\":[";
        for (Fix fix : truck.getFixesList()) {
            text.append(separator).append("{\"lat\":").append(fix.getLat());
            text.append(",\"lon\":").append(fix.getLon());
            text.append(",\"weight\":").append(getWeight(fix)).append('}');
            separator = ",";
        }
        text.append("]}\n");
    }

    private static double getWeight(Fix fix) {
        return fix.hasWeight() ? fix.getWeight() : 1;
    }
}
