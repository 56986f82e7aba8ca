package com.dellwyn.skyline.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dellwyn.skyline.api.BackupMarkers;
import com.dellwyn.skyline.api.ExportPage;
import com.dellwyn.skyline.api.FieldTimes;
import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Update;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.List;
import org.apache.commons.csv.CSVFormat;

/** Writes the updates of an export. {@link FleetReader} reads them back; CSV lacks the absent trucks. */
final class FleetWriter {
    private static final String CSV_HEADER =
            "truck_id,price_per_mile,rating,hours_left,equipment,observed_at,lat,lon,weight,available,expired,field_times_ms\n";

    private static final List<FieldDescriptor> TIME_FIELDS =
            FieldTimes.getDescriptor().getFields();

    private final FileFormat format;
    private final OutputStream output;
    private final BackupMarkers markers = new BackupMarkers();
    private final StringBuilder text = new StringBuilder();

    FleetWriter(FileFormat format, OutputStream output) {
        this.format = format;
        this.output = output;
        text.append(format == FileFormat.CSV ? CSV_HEADER : "");
    }

    /** Writes {@code trucks}. The first call also writes the header. */
    void writeTrucks(List<Update> trucks) throws IOException {
        output.write(formatTrucks(trucks).getBytes(UTF_8));
    }

    void writePage(ExportPage page) throws IOException {
        String lines = formatTrucks(page.getTrucksList());
        if (format == FileFormat.JSONL) {
            lines = markers.markLines(page, lines + formatTrucks(page.getAbsentTrucksList()));
        }
        output.write(lines.getBytes(UTF_8));
    }

    private String formatTrucks(List<Update> trucks) throws IOException {
        for (Update truck : trucks) {
            switch (format) {
                case CSV -> appendRows(truck);
                case JSONL -> appendLine(truck);
            }
        }
        String lines = text.toString();
        text.setLength(0);
        return lines;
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
        String suffix = "," + (truck.hasAvailable() ? truck.getAvailable() : "")
                + (truck.getExpired() ? ",true," : ",,") + FieldTimesText.formatCell(truck) + "\n";
        for (Fix fix : truck.getFixesList()) {
            text.append(prefix).append(fix.getLat());
            text.append(',').append(fix.getLon());
            text.append(',').append(getWeight(fix)).append(suffix);
        }
    }

    private static void appendTextCell(StringBuilder row, String value) throws IOException {
        String cell = SpreadsheetText.escapeCell(value);
        if (cell.indexOf(';') >= 0
                || cell.indexOf('\t') >= 0
                || !SpreadsheetText.trimCell(cell).equals(cell)) {
            // A spreadsheet that splits at these characters would otherwise see the rest as a cell of its own,
            // and the importer would trim an unquoted cell.
            row.append('"').append(cell.replace("\"", "\"\"")).append('"');
        } else if (!cell.isEmpty()) {
            CSVFormat.RFC4180.print(cell, row, true);
        }
    }

    private void appendLine(Update truck) {
        text.append("{\"truck_id\":\"");
        JsonStringEncoder.getInstance().quoteAsString(truck.getTruckId(), text);
        text.append(truck.getRemove() ? "\",\"remove\":true" : "\"");
        if (truck.hasPricePerMile()) {
            text.append(",\"price_per_mile\":").append(truck.getPricePerMile());
        }
        if (truck.hasRating()) {
            text.append(",\"rating\":").append(truck.getRating());
        }
        if (truck.hasHoursLeft()) {
            text.append(",\"hours_left\":").append(truck.getHoursLeft());
        }
        if (truck.hasEquipment()) {
            text.append(",\"equipment\":\"");
            JsonStringEncoder.getInstance().quoteAsString(truck.getEquipment(), text);
            text.append('"');
        }
        if (truck.hasAvailable()) {
            text.append(",\"available\":").append(truck.getAvailable());
        }
        if (truck.hasExpired()) {
            text.append(",\"expired\":").append(truck.getExpired());
        }
        text.append(",\"observed_at_ms\":").append(truck.getObservedAtMs());
        if (truck.hasFieldTimesMs()) {
            appendFieldTimes(truck.getFieldTimesMs());
        }
        String separator = ",\"fixes\":[";
        for (Fix fix : truck.getFixesList()) {
            text.append(separator).append("{\"lat\":").append(fix.getLat());
            text.append(",\"lon\":").append(fix.getLon());
            text.append(",\"weight\":").append(getWeight(fix)).append('}');
            separator = ",";
        }
        text.append(truck.getFixesCount() > 0 ? "]}\n" : "}\n");
    }

    private void appendFieldTimes(FieldTimes times) {
        text.append(",\"field_times_ms\":{");
        String separator = "\"";
        for (FieldDescriptor field : TIME_FIELDS) {
            if (times.hasField(field)) {
                text.append(separator).append(field.getName()).append("\":").append((long) times.getField(field));
                separator = ",\"";
            }
        }
        text.append('}');
    }

    private static double getWeight(Fix fix) {
        return fix.hasWeight() ? fix.getWeight() : 1;
    }
}
