package com.dellwyn.skyline.cli;

import com.dellwyn.skyline.client.SkylineClient;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command that runs with a client of a cluster. */
abstract class ClientCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec = CommandSpec.create();

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    abstract void runWithClient(SkylineClient client, PrintWriter out) throws Exception;

    Duration getDefaultTimeout() {
        return ConnectionOptions.DEFAULT_TIMEOUT;
    }

    @Override
    public Integer call() throws Exception {
        try (SkylineClient client = connection.openClient(getDefaultTimeout())) {
            runWithClient(client, spec.commandLine().getOut());
        }
        return ExitCode.OK;
    }
}
