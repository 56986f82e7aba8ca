package com.dellwyn.skyline.cli;

import com.dellwyn.skyline.cli.backup.Restorer;
import com.dellwyn.skyline.cli.output.ProgressBar;
import com.dellwyn.skyline.cli.transfer.InputFile;
import com.dellwyn.skyline.client.SkylineClient;
import io.grpc.Status;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        description = "Verify a backup, then load it into a cluster without trucks.",
        footer = "%nThe cluster serves nothing else until the restore has finished. Repeat an interrupted restore.")
final class RestoreCommand extends ClientCommand {
    @Parameters(paramLabel = "FILE", description = "A backup, or an export of any release, or - for standard input.")
    Path file = Path.of("-");

    @Option(
            names = "--only-missing",
            description = "Fill a running cluster instead: add the trucks that have no row,"
                    + " and the missing fields and holds of trucks that were never removed.")
    boolean onlyMissing;

    @Override
    void runWithClient(SkylineClient client, PrintWriter out) throws IOException {
        long startNanos = System.nanoTime();
        Restorer.Result result;
        try (var input = new InputFile(file);
                var progress = new ProgressBar(spec.commandLine().getErr())) {
            result = new Restorer(client::restoreFleet, progress).restoreFile(input, onlyMissing);
        }
        String counts = onlyMissing
                ? "%,d rows added or completed, %,d unchanged,"
                        .formatted(
                                result.changedRowCount(),
                                result.rowCount() - result.changedRowCount() - result.refusedRowCount())
                : "%,d rows restored".formatted(result.rowCount() - result.refusedRowCount());
        out.printf("%s in %.1f s.%n", counts, (System.nanoTime() - startNanos) / 1e9);
        if (result.refusedRowCount() > 0) {
            out.flush();
            throw Status.FAILED_PRECONDITION
                    .withDescription(
                            "%,d rows were refused: they are no newer than the removed trucks that the cluster has freed, so their trucks may have been removed since; send those that you still need as updates"
                                    .formatted(result.refusedRowCount()))
                    .asRuntimeException();
        }
    }
}
