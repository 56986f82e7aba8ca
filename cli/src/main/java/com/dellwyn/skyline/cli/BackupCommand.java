package com.dellwyn.skyline.cli;

import com.dellwyn.skyline.api.BackupPage;
import com.dellwyn.skyline.api.BackupSummary;
import com.dellwyn.skyline.cli.backup.BackupWriter;
import com.dellwyn.skyline.cli.output.ProgressBar;
import com.dellwyn.skyline.cli.transfer.FileFormat;
import com.dellwyn.skyline.cli.transfer.OutputFile;
import com.dellwyn.skyline.client.SkylineClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "backup", description = "Save every row at one cut, with a count and a checksum.")
final class BackupCommand extends ClientCommand {
    @Option(
            names = {"-o", "--output"},
            paramLabel = "FILE",
            required = true,
            description = "The file, which is replaced only by a complete backup, or - for standard output."
                    + " It is JSON Lines, and is compressed if its name ends in .gz.")
    Path file = Path.of("-");

    @Override
    void runWithClient(SkylineClient client, PrintWriter out) throws IOException {
        var output = new OutputFile(file);
        if (output.findFormat().orElse(FileFormat.JSONL) != FileFormat.JSONL) {
            throw new IllegalArgumentException("the name " + output.getName()
                    + " suggests CSV, but a backup is JSON Lines; name it .jsonl, or use export for a table");
        }
        try (var progress = new ProgressBar(spec.commandLine().getErr())) {
            var writer = new BackupWriter(progress);
            output.writeFile(stream -> {
                try (Stream<BackupPage> pages = client.backupFleet()) {
                    writer.writeBackup(pages, stream);
                }
            });
            BackupSummary summary = writer.getSummary();
            progress.printMessage("%,d trucks and %,d removed or incomplete ones saved."
                    .formatted(summary.getTruckCount(), summary.getRowCount() - summary.getTruckCount()));
        }
    }
}
