package com.dellwyn.skyline.bench;

import com.dellwyn.skyline.bench.measure.Report;
import com.dellwyn.skyline.bench.measure.RunResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code bench merge} command. */
@Command(name = "merge", description = "Combine the --output files of the shards of one run.")
final class MergeCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec = CommandSpec.create();

    @Parameters(paramLabel = "FILE", arity = "1..*", description = "One file per shard, and that of a verifier.")
    List<Path> files = List.of();

    @Option(names = "--json", description = "Print the result as one JSON object.")
    boolean printsJson;

    @Override
    public Integer call() throws IOException {
        RunResult merged = RunResult.readFile(files.getFirst());
        for (Path file : files.subList(1, files.size())) {
            merged = merged.mergeWith(RunResult.readFile(file));
        }
        Report report = new Report(merged);
        report.requireVerifiedAnswer();
        List<Integer> missingIndexes = IntStream.range(0, merged.parameters().shardCount())
                .boxed()
                .filter(Predicate.not(merged.shardIndexes()::contains))
                .toList();
        if (!missingIndexes.isEmpty()) {
            report.addFailure("the results of shards %s are missing".formatted(missingIndexes));
        }
        return report.printFields(
                printsJson, spec.commandLine().getOut(), spec.commandLine().getErr());
    }
}
