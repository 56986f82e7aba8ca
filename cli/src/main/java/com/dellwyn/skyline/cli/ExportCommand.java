package com.dellwyn.skyline.cli;

import com.dellwyn.skyline.cli.output.ProgressBar;
import com.dellwyn.skyline.cli.transfer.Exporter;
import com.dellwyn.skyline.cli.transfer.FileFormat;
import com.dellwyn.skyline.client.SkylineClient;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "export", description = "Write the fleet at one cut as CSV, or as JSON Lines for a backup.")
final class ExportCommand extends ClientCommand {
    @Option(
            names = {"-o", "--output"},
            paramLabel = "FILE",
            description = "The file, which is replaced only by a complete export. Default: standard output.")
    Path file = Path.of("-");

    @Option(
            names = "--format",
            paramLabel = "FORMAT",
            description = "csv or jsonl. Default: jsonl for a .jsonl, .ndjson or .json file, otherwise csv.")
    @Nullable
    FileFormat format;

    @Override
    void runWithClient(SkylineClient client, PrintWriter out) throws IOException {
        try (var progress = new ProgressBar(spec.commandLine().getErr())) {
            var exporter = new Exporter(client, Objects.requireNonNullElse(format, FileFormat.ofName(file)), progress);
            long truckCount = file.toString().equals("-")
                    ? exporter.exportToStream(new FileOutputStream(FileDescriptor.out))
                    : exporter.exportToFile(file);
            progress.printMessage("%,d trucks exported.".formatted(truckCount));
        }
    }
}
