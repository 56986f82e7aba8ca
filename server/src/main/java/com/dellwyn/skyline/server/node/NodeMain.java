package com.dellwyn.skyline.server.node;

import java.nio.file.Path;

/** The entry point of a node process: {@code NodeMain CONFIG_FILE [--insecure]}. */
public final class NodeMain {
    private NodeMain() {}

    public static void main(String[] arguments) {
        NodeConfig.load(Path.of(arguments[0])).checkExposure();
        throw new ConfigException("This build has no roles to run yet");
    }
}
