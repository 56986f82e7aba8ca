package com.dellwyn.skyline.cli;

import com.dellwyn.skyline.server.security.AccessLevel;
import com.dellwyn.skyline.server.security.Credentials;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "credentials", description = "Create a cluster's certificates and tokens, renew them, or add a token.")
final class CredentialsCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec = CommandSpec.create();

    @Option(
            names = "--dir",
            required = true,
            paramLabel = "DIR",
            description = "An absent or empty directory, or with --renew or --add-token the existing one.")
    Path directory = Path.of("");

    @Option(
            names = "--host",
            paramLabel = "NAME",
            split = ",",
            description = "The DNS names and IP addresses at which clients reach the gateways, besides loopback.")
    List<String> hostNames = List.of();

    @Option(
            names = "--renew",
            description = "Issue the certificates of nodes and gateways again, with ca-key.pem. --host adds hosts.")
    boolean renewsCertificates;

    @Option(
            names = "--add-token",
            paramLabel = "NAME=LEVEL",
            description = "Write NAME.token, with the level dispatcher, read, write, monitor or admin.")
    Map<String, AccessLevel> levelsByTokenName = new LinkedHashMap<>();

    @Override
    public Integer call() throws IOException {
        PrintWriter out = spec.commandLine().getOut();
        if (!renewsCertificates && levelsByTokenName.isEmpty()) {
            Credentials.create(directory, hostNames);
            out.printf("""
                    Created the certificates and tokens in %1$s.
                    Nodes:   set "security_dir" to this directory. They do not need ca-key.pem or the .token files.
                    Clients: pass --ca %1$s/ca.pem --token-file %1$s/dispatcher.token (or read, write, monitor or admin.token).
                    """, directory);
            return ExitCode.OK;
        }
        if (renewsCertificates) {
            out.println(
                    Credentials.renewCertificates(directory, hostNames)
                            .map(hosts -> "Renewed node.pem and gateway.pem, with new keys, for the hosts %s."
                                    .formatted(String.join(", ", hosts)))
                            .orElse(
                                    "Renewed node.pem, with a new key. gateway.pem is from another authority, and is unchanged."));
        } else if (!hostNames.isEmpty()) {
            throw new IllegalArgumentException("--host changes an existing certificate only with --renew");
        }
        for (var token : levelsByTokenName.entrySet()) {
            Credentials.addToken(directory, token.getKey(), token.getValue());
            out.printf("Wrote %s.token, and added its hash to token-hashes.properties.%n", token.getKey());
        }
        out.println("Copy the changed files to each node's security_dir. Nodes read them without a restart.");
        return ExitCode.OK;
    }
}
