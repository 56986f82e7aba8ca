package com.dellwyn.skyline.cli;

import com.dellwyn.skyline.cli.output.ProgressBar;
import com.dellwyn.skyline.cli.transfer.Exporter;
import com.dellwyn.skyline.cli.transfer.FileFormat;
import com.dellwyn.skyline.cli.transfer.OutputFile;
import com.dellwyn.skyline.client.SkylineClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "export", description = "Write the fleet at one cut as CSV or JSON Lines, for other programs.")
final class ExportCommand extends ClientCommand {
    @Option(
            names = {"-o", "--output"},
            paramLabel = "FILE",
            description = "The file, which is replaced only by a complete export, and is compressed if its name ends in"
                    + " .gz. Default: standard output.")
    Path file = Path.of("-");

    @Option(
            names = "--format",
            paramLabel = "FORMAT",
            description = "csv or jsonl. Default: jsonl for a .jsonl, .ndjson or .json file, otherwise csv.")
    @Nullable
    FileFormat format;

    @Override
    void runWithClient(SkylineClient client, PrintWriter out) throws IOException {
        var output = new OutputFile(file);
        FileFormat selectedFormat = selectFormat(output);
        try (var progress = new ProgressBar(spec.commandLine().getErr())) {
            var exporter = new Exporter(client, selectedFormat, progress);
            output.writeFile(exporter);
            progress.printMessage("%,d trucks exported as %s. An export is not a backup: see 'skyline backup'."
                    .formatted(exporter.getTruckCount(), selectedFormat == FileFormat.CSV ? "CSV" : "JSON Lines"));
        }
    }

    private FileFormat selectFormat(OutputFile output) {
        FileFormat namedFormat = output.findFormat().orElse(null);
        if (format != null && namedFormat != null && format != namedFormat) {
            throw new IllegalArgumentException("--format is %s, but the name %s suggests %s; change one of them"
                    .formatted(format, output.getName(), namedFormat));
        }
        if (format == null && namedFormat == null && output.hasBackupName()) {
            throw new IllegalArgumentException("the name " + output.getName()
                    + " suggests a backup, but the export would be CSV; use 'skyline backup', or pass --format");
        }
        return format != null ? format : namedFormat != null ? namedFormat : FileFormat.CSV;
    }
}
