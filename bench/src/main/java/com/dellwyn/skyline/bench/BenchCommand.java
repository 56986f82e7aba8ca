package com.dellwyn.skyline.bench;

import com.dellwyn.skyline.bench.driver.BenchRun;
import com.dellwyn.skyline.bench.driver.DriverRole;
import com.dellwyn.skyline.bench.driver.RunSettings;
import com.dellwyn.skyline.bench.driver.VerifierRun;
import com.dellwyn.skyline.bench.measure.Report;
import com.dellwyn.skyline.bench.measure.RunResult;
import com.dellwyn.skyline.bench.overload.Overload;
import com.dellwyn.skyline.bench.transport.Endpoints;
import com.dellwyn.skyline.bench.transport.Transport;
import com.dellwyn.skyline.bench.workload.Workload;
import com.dellwyn.skyline.bench.workload.WorkloadKind;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code bench} command. */
@Command(
        name = "bench",
        description = "Run an open-loop load, and verify sampled answers against an oracle.",
        subcommands = {MergeCommand.class, CheckTruckCommand.class})
public final class BenchCommand implements Callable<Integer> {
    private final UnaryOperator<Transport> transportDecorator;

    @Spec
    CommandSpec spec = CommandSpec.create();

    @Mixin
    LoadOptions load = new LoadOptions();

    @Mixin
    TargetOptions target = new TargetOptions();

    @Mixin
    FaultOptions faults = new FaultOptions();

    @Mixin
    OverloadOptions overloads = new OverloadOptions();

    @Option(names = "--output", paramLabel = "FILE", description = "Write the histograms and counts for 'bench merge'.")
    @Nullable
    Path outputFile;

    @Option(names = "--json", description = "Print the result as one JSON object on the last line.")
    boolean printsJson;

    public BenchCommand() {
        this(UnaryOperator.identity());
    }

    BenchCommand(UnaryOperator<Transport> transportDecorator) {
        this.transportDecorator = transportDecorator;
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        refuseCombination(
                "--fault",
                "--output",
                "--protocol",
                "--start-at",
                "--one-shot-rate",
                "--verify-from-feed",
                "--overload",
                "--role",
                "--rate-factors");
        refuseCombination("--start-file", "--start-at", "--fault");
        refuseCombination("--url", "--nodes", "--partitions", "--data-dir");
        faults.checkOptions();
        // A second writer's updates reach the oracle only through the feed.
        load.verifiesFromFeed |= overloads.parseKind(target.urls.isEmpty()) == Overload.Kind.HEAVY_WRITER;
        RunSettings settings = load.createSettings();
        Workload workload = settings.workload();
        if (workload.kind() != WorkloadKind.HOTSPOT && workload.kind() != WorkloadKind.OVERLAP) {
            refuseOptions("--workload " + workload.kind(), "--hotspot-size");
        }
        if (settings.role() == DriverRole.VERIFY) {
            refuseOptions("--role verify", "--overload");
        }
        if (workload.shardCount() > 1 && target.urls.isEmpty()) {
            throw new IllegalArgumentException("--shard %s needs --url".formatted(load.shard));
        }
        if (settings.role() != DriverRole.ALL && target.urls.isEmpty()) {
            throw new IllegalArgumentException("--role %s needs --url".formatted(settings.role()));
        }
        logMessage("workload %s, scale %s, seed %d".formatted(workload.kind(), workload.scale(), workload.seed()));
        if (!faults.names.isEmpty()) {
            return faults.runFaults(settings, target, this::logMessage)
                    .printReport(printsJson, spec.commandLine().getOut());
        }
        RunResult result;
        try (OwnedCluster cluster = target.createCluster()) {
            Endpoints endpoints = cluster != null && workload.kind() == WorkloadKind.DISPATCH
                    ? cluster.startSecureNodes()
                    : target.createEndpoints(cluster == null ? target.urls : cluster.startNodes());
            result = settings.role() == DriverRole.VERIFY
                    ? runVerifier(settings, endpoints)
                    : runLoad(settings, endpoints, overloads.createOverload(workload, endpoints, cluster));
        }
        Report report = new Report(result);
        if (settings.verifiesAnswers()) {
            report.requireVerifiedAnswer();
        }
        int exitCode = report.printFields(
                printsJson, spec.commandLine().getOut(), spec.commandLine().getErr());
        if (outputFile != null) {
            result.writeFile(outputFile);
        }
        return exitCode;
    }

    private void refuseCombination(String option, String... ineffectiveOptions) {
        if (spec.commandLine().getParseResult().hasMatchedOption(option)) {
            refuseOptions(option, ineffectiveOptions);
        }
    }

    private void refuseOptions(String cause, String... ineffectiveOptions) {
        for (String ineffective : ineffectiveOptions) {
            if (spec.commandLine().getParseResult().hasMatchedOption(ineffective)) {
                throw new IllegalArgumentException(
                        "%s has no effect with %s; remove one of them".formatted(ineffective, cause));
            }
        }
    }

    private RunResult runLoad(RunSettings settings, Endpoints endpoints, @Nullable Overload overload)
            throws IOException, InterruptedException {
        try (Transport transport = transportDecorator.apply(settings.protocol().openTransport(endpoints));
                BenchRun run = new BenchRun(settings, endpoints, transport, this::logMessage)) {
            run.prepareLoad();
            return run.measureLoad(load.awaitStartTime(settings, this::logMessage), overload);
        }
    }

    private RunResult runVerifier(RunSettings settings, Endpoints endpoints) throws IOException, InterruptedException {
        try (Transport transport = transportDecorator.apply(settings.protocol().openTransport(endpoints));
                VerifierRun run = new VerifierRun(settings, endpoints, transport, this::logMessage)) {
            run.prepareQueries();
            return run.verifyAnswers(load.awaitStartTime(settings, this::logMessage));
        }
    }

    private void logMessage(String message) {
        PrintWriter err = spec.commandLine().getErr();
        err.println(message);
        err.flush();
    }
}
