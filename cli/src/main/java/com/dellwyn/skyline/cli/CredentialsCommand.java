package com.dellwyn.skyline.cli;

import com.dellwyn.skyline.server.security.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "credentials", description = "Create a cluster's certificates and its read, write and admin tokens.")
final class CredentialsCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec = CommandSpec.create();

    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "An absent or empty directory.")
    Path directory = Path.of("");

    @Option(
            names = "--host",
            paramLabel = "NAME",
            split = ",",
            description = "The DNS names and IP addresses at which clients reach the gateways, besides loopback.")
    List<String> hostNames = List.of();

    @Override
    public Integer call() throws IOException {
        Credentials.create(directory, hostNames);
        spec.commandLine().getOut().printf("""
                Created the certificates and tokens in %1$s.
                Nodes:   set "security_dir" to this directory. They do not need ca-key.pem or the .token files.
                Clients: pass --ca %1$s/ca.pem --token-file %1$s/read.token (or write.token, admin.token).
                """, directory);
        return ExitCode.OK;
    }
}
