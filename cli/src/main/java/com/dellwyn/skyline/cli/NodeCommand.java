package com.dellwyn.skyline.cli;

import com.dellwyn.skyline.server.launch.JvmOptions;
import com.dellwyn.skyline.server.node.NodeConfig;
import com.dellwyn.skyline.server.node.NodeMain;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(name = "node", description = "Run one node in the foreground, until SIGTERM or Ctrl-C.")
final class NodeCommand implements Callable<Integer> {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The node's JSON configuration.")
    Path configFile = Path.of("");

    @Option(names = "--insecure", description = "Allow listening beyond loopback without TLS and tokens.")
    boolean insecure;

    /** The launcher runs the command with this option first, and then in a JVM with the printed flags. */
    @Option(names = "--print-jvm-flags", hidden = true)
    boolean printsJvmFlags;

    @Override
    public Integer call() throws InterruptedException {
        if (printsJvmFlags) {
            NodeConfig config = NodeConfig.load(configFile);
            if (!insecure) {
                config.checkExposure();
            } else if (config.getSecurityDirectory().isPresent()) {
                throw new IllegalArgumentException(
                        "--insecure has no effect with security_dir, which requires TLS and tokens; remove one of them");
            }
            JvmOptions.createFlags(config).forEach(System.out::println);
        } else {
            List<String> arguments = new ArrayList<>(List.of(configFile.toString()));
            if (insecure) {
                arguments.add("--insecure");
            }
            NodeMain.main(arguments.toArray(String[]::new));
        }
        return ExitCode.OK;
    }
}
