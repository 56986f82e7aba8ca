package com.dellwyn.skyline.bench;

import com.dellwyn.skyline.bench.history.TruckCheck;
import com.dellwyn.skyline.bench.history.TruckHistory;
import com.dellwyn.skyline.bench.history.Violations;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code bench check-truck} command. */
@Command(name = "check-truck", description = "Check the truck histories that a --fault run saved after a violation.")
final class CheckTruckCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec = CommandSpec.create();

    @Parameters(paramLabel = "FILE", arity = "1..*", description = "One file per truck.")
    List<Path> files = List.of();

    @Override
    public Integer call() throws IOException {
        PrintWriter out = spec.commandLine().getOut();
        int exitCode = 0;
        for (Path file : files) {
            var violations = new Violations();
            boolean isCorrect = TruckCheck.checkTruck(TruckHistory.readFile(file), violations);
            out.printf("%s: %s%n", file, isCorrect ? "no violation" : "failed");
            violations.getDescriptions().forEach(out::println);
            exitCode = isCorrect ? exitCode : 1;
        }
        out.flush();
        return exitCode;
    }
}
