package com.dellwyn.skyline.cli.transfer;

import com.dellwyn.skyline.api.ExportPage;
import com.dellwyn.skyline.cli.output.ProgressBar;
import com.dellwyn.skyline.client.SkylineClient;
import com.dellwyn.skyline.server.cluster.AtomicFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;

/** Writes one export of the fleet. */
public final class Exporter {
    /** Such a path resolves to the file that the shell has opened, which must not be replaced. */
    private static final Pattern DESCRIPTOR_PATH = Pattern.compile("/dev/std(out|err)|/(dev|proc/self)/fd/\\d+");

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

    /** Returns the number of trucks. A failed export leaves an existing {@code file} as it was. */
    public long exportToFile(Path file) throws IOException {
        if (DESCRIPTOR_PATH
                        .matcher(file.toAbsolutePath().normalize().toString())
                        .matches()
                || (Files.exists(file) && !Files.isRegularFile(file))) {
            try (OutputStream output = Files.newOutputStream(file, StandardOpenOption.APPEND)) {
                return exportToStream(output);
            }
        }
        Path target = Files.exists(file) ? file.toRealPath() : file.toAbsolutePath();
        Path directory = Objects.requireNonNull(target.getParent()).toRealPath();
        Path temporaryFile = Files.createTempFile(directory, ".export", ".tmp");
        temporaryFile.toFile().deleteOnExit();
        try (FileChannel channel = FileChannel.open(temporaryFile, StandardOpenOption.WRITE)) {
            exportToStream(Channels.newOutputStream(channel));
            channel.force(true);
        }
        Files.move(temporaryFile, target, StandardCopyOption.ATOMIC_MOVE);
        AtomicFiles.syncPath(directory);
        return truckCount;
    }

    /** Returns the number of trucks. */
    public long exportToStream(OutputStream output) throws IOException {
        var writer = new FleetWriter(format, output);
        client.exportFleet(page -> writePage(writer, page));
        writer.writeTrucks(List.of());
        if (truckCount != expectedTruckCount || absentTruckCount != expectedAbsentTruckCount) {
            throw new IOException("the export has %d trucks and %d absent ones; expected %d and %d"
                    .formatted(truckCount, absentTruckCount, expectedTruckCount, expectedAbsentTruckCount));
        }
        return truckCount;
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
