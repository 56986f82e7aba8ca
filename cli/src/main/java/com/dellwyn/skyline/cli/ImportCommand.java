package com.dellwyn.skyline.cli;

import com.dellwyn.skyline.cli.backup.Restorer;
import com.dellwyn.skyline.cli.output.ProgressBar;
import com.dellwyn.skyline.cli.output.Terminal;
import com.dellwyn.skyline.cli.transfer.ColumnMapping;
import com.dellwyn.skyline.cli.transfer.FileFormat;
import com.dellwyn.skyline.cli.transfer.FleetReader;
import com.dellwyn.skyline.cli.transfer.ImportOptions;
import com.dellwyn.skyline.cli.transfer.ImportSummary;
import com.dellwyn.skyline.cli.transfer.Importer;
import com.dellwyn.skyline.cli.transfer.InputFile;
import com.dellwyn.skyline.client.SkylineClient;
import com.dellwyn.skyline.client.UpdateWriter;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "import", description = "Apply the trucks of a CSV or JSON Lines file.")
final class ImportCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec = CommandSpec.create();

    @Parameters(paramLabel = "FILE", description = "The file, or - for standard input.")
    Path file = Path.of("-");

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Option(names = "--format", paramLabel = "FORMAT", description = "csv or jsonl. Default: by the content.")
    @Nullable
    FileFormat format;

    @Option(
            names = "--encoding",
            paramLabel = "NAME",
            description = "The encoding of a file without a byte order mark. Default: UTF-8.")
    Charset encoding = StandardCharsets.UTF_8;

    @Option(
            names = "--time-zone",
            paramLabel = "ZONE",
            description = "The zone of times without an offset, such as UTC or America/Chicago.")
    @Nullable
    ZoneId timeZone;

    @Option(
            names = "--time-format",
            paramLabel = "PATTERN",
            description = "The pattern of times that are not RFC 3339, such as 'M/d/yyyy H:mm'.")
    @Nullable
    String timeFormat;

    @Option(
            names = "--columns",
            paramLabel = "FIELD=COLUMN",
            split = ",",
            description = "The columns of fields that the file names differently, such as truck_id=deviceId.")
    List<String> columnAssignments = List.of();

    @Option(
            names = "--no-header",
            description = "The CSV file has no header. --columns then gives positions, such as truck_id=1,lat=2,lon=3.")
    boolean lacksHeader;

    @Option(
            names = "--multiline-cells",
            description =
                    "A quoted CSV cell may span lines, as in RFC 4180. Rows between stray quotes then become text.")
    boolean allowsLineBreaks;

    @Option(
            names = "--truck-id",
            paramLabel = "ID",
            description = "The truck of all rows, for a file without an id column.")
    @Nullable
    String truckId;

    @Option(names = "--ignore-columns", paramLabel = "NAME", split = ",", description = "Columns to skip.")
    List<String> ignoredColumns = List.of();

    @Option(
            names = "--no-old-export",
            description = "Apply late rows that have the exact form of an export of version 0.1.0 or 0.2.0.")
    boolean isNoOldExport;

    @Option(names = "--json", description = "Print the summary as JSON.")
    boolean json;

    @Override
    public Integer call() throws IOException {
        var reader = new FleetReader(new ImportOptions(
                format,
                encoding,
                timeZone,
                timeFormat,
                !lacksHeader,
                allowsLineBreaks,
                new ColumnMapping(columnAssignments, ignoredColumns, truckId)));
        long startNanos = System.nanoTime();
        ImportSummary summary;
        try (var input = new InputFile(file);
                var client = connection.openClient(ConnectionOptions.DEFAULT_TIMEOUT);
                var progress = new ProgressBar(spec.commandLine().getErr())) {
            if (Restorer.isBackup(input)) {
                summary = restoreBackup(input, client, progress);
            } else {
                try (UpdateWriter writer = client.openWriter()) {
                    summary = new Importer(writer, progress, !isNoOldExport).importFile(reader, input);
                }
            }
        } catch (OutOfMemoryError e) {
            throw new IOException(file + " does not fit in memory; split it by truck, or use JSON Lines", e);
        }
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        (json ? List.of(summary.formatJson(seconds)) : summary.formatLines(seconds))
                .forEach(line -> spec.commandLine().getOut().println(Terminal.escapeText(line)));
        return summary.hasFailures() ? ExitCode.SOFTWARE : ExitCode.OK;
    }

    private ImportSummary restoreBackup(InputFile input, SkylineClient client, ProgressBar progress)
            throws IOException {
        if (!columnAssignments.isEmpty() || !ignoredColumns.isEmpty() || truckId != null) {
            throw new IllegalArgumentException(
                    input.getName()
                            + " is a backup or a JSON Lines export, which is restored whole; --columns, --ignore-columns and --truck-id do not apply");
        }
        progress.printMessage(input.getName() + " is a backup or a JSON Lines export, so it is restored.");
        return ImportSummary.summarizeRestore(new Restorer(client::restoreFleet, progress)
                .restoreFile(input, false)
                .rowCount());
    }
}
