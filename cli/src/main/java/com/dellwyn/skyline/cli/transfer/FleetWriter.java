package com.dellwyn.skyline.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dellwyn.skyline.api.ExportPage;
import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.server.gateway.json.ExportEncoder;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import org.apache.commons.csv.CSVFormat;

/** Writes the updates of an export. {@link FleetReader} reads them back; CSV lacks the absent trucks. */
final class FleetWriter {
    private static final String CSV_HEADER =
            "truck_id,price_per_mile,rating,hours_left,equipment,observed_at,lat,lon,weight,available,expired,field_times_ms,held,carrier_id,tags\n";

    private final FileFormat format;
    private final OutputStream output;
    private final ExportEncoder encoder = new ExportEncoder();
    private final StringBuilder text = new StringBuilder();

    FleetWriter(FileFormat format, OutputStream output) {
        this.format = format;
        this.output = output;
        text.append(format == FileFormat.CSV ? CSV_HEADER : "");
    }

    /** The first call also writes the header. */
    void writePage(ExportPage page) throws IOException {
        if (format == FileFormat.JSONL) {
            output.write(encoder.encodePage(page));
            return;
        }
        for (Update truck : page.getTrucksList()) {
            appendRows(truck);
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
        var suffix = new StringBuilder(",");
        suffix.append(truck.hasAvailable() ? truck.getAvailable() : "").append(truck.getExpired() ? ",true," : ",,");
        suffix.append(FieldTimesText.formatCell(truck)).append(truck.getHeld() ? ",true," : ",,");
        appendTextCell(suffix, truck.getCarrierId());
        appendTextCell(suffix.append(','), TagsText.formatCell(truck.getTags().getNamesList()));
        suffix.append('\n');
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

    private static double getWeight(Fix fix) {
        return fix.hasWeight() ? fix.getWeight() : 1;
    }
}
