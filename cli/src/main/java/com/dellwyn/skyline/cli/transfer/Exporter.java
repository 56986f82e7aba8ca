package com.dellwyn.skyline.cli.transfer;

import com.dellwyn.skyline.api.ExportPage;
import com.dellwyn.skyline.cli.output.ProgressBar;
import com.dellwyn.skyline.client.SkylineClient;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;

/** Writes one export of the fleet. */
public final class Exporter implements OutputFile.ContentWriter {
    private final SkylineClient client;
    private final FileFormat format;
    private final ProgressBar progress;
    private long truckCount;
    private long absentTruckCount;
    private long expectedTruckCount;
    private long expectedAbsentTruckCount;

    public Exporter(SkylineClient client, FileFormat format, ProgressBar progress) {
        this.client = client;
        this.format = format;
        this.progress = progress;
    }

    public long getTruckCount() {
        return truckCount;
    }

    @Override
    public void writeContent(OutputStream output) throws IOException {
        var writer = new FleetWriter(format, output);
        client.exportFleet(page -> writePage(writer, page));
        if (truckCount != expectedTruckCount || absentTruckCount != expectedAbsentTruckCount) {
            throw new IOException("the export has %d trucks and %d absent ones; expected %d and %d"
                    .formatted(truckCount, absentTruckCount, expectedTruckCount, expectedAbsentTruckCount));
        }
    }

    private void writePage(FleetWriter writer, ExportPage page) {
        try {
            writer.writePage(page);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        truckCount += page.getTrucksCount();
        absentTruckCount += page.getAbsentTrucksCount();
        expectedTruckCount = page.getTotalTruckCount();
        expectedAbsentTruckCount = page.getTotalAbsentTruckCount();
        progress.showProgress((double) truckCount / expectedTruckCount, truckCount, "trucks");
    }
}
