package com.dellwyn.skyline.cli;

import com.dellwyn.skyline.cli.output.ProgressBar;
import com.dellwyn.skyline.cli.transfer.FileFormat;
import com.dellwyn.skyline.cli.transfer.FleetReader;
import com.dellwyn.skyline.cli.transfer.ImportOptions;
import com.dellwyn.skyline.cli.transfer.Importer;
import com.dellwyn.skyline.client.UpdateWriter;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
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

    @Option(names = "--ignore-columns", paramLabel = "NAME", split = ",", description = "Columns to skip.")
    List<String> ignoredColumns = List.of();

    @Option(names = "--json", description = "Print the summary as JSON.")
    boolean json;

    @Override
    public Integer call() throws IOException {
        var reader = new FleetReader(new ImportOptions(format, encoding, timeZone, timeFormat, ignoredColumns));
        boolean readsStandardInput = file.toString().equals("-");
        if (Files.isDirectory(file)) {
            throw new IllegalArgumentException(file + " is a directory; expected a file");
        }
        long byteCount = !readsStandardInput && Files.isRegularFile(file) ? Files.size(file) : 0;
        long startNanos = System.nanoTime();
        Importer.Summary summary;
        try (InputStream input = readsStandardInput ? System.in : Files.newInputStream(file);
                var client = connection.openClient(ConnectionOptions.DEFAULT_TIMEOUT);
                var progress = new ProgressBar(spec.commandLine().getErr());
                UpdateWriter writer = client.openWriter()) {
            summary = new Importer(writer, progress).importStream(reader, input, byteCount);
        } catch (OutOfMemoryError e) {
            throw new IOException(file + " does not fit in memory; split it by truck, or use JSON Lines", e);
        }
        String template = json
                ? "{\"applied\":%d,\"unchanged\":%d,\"failed\":%d,\"seconds\":%.1f}%n"
                : "%,d applied, %,d unchanged (older, or already stored, also by a retry), %,d failed, in %.1f s.%n";
        spec.commandLine()
                .getOut()
                .printf(
                        template,
                        summary.appliedCount(),
                        summary.unchangedCount(),
                        summary.failedCount(),
                        (System.nanoTime() - startNanos) / 1e9);
        return summary.failedCount() == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}
