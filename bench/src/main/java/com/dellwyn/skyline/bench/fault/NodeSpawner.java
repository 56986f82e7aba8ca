package com.dellwyn.skyline.bench.fault;

import com.dellwyn.skyline.server.launch.LocalCluster;
import com.dellwyn.skyline.server.launch.NodeProcess;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Starts a node with another environment or build, through a short-lived JVM from which the node inherits both. */
public final class NodeSpawner {
    private static final String CLASS_PATH_PROPERTY = "java.class.path";

    private NodeSpawner() {}

    /** The arguments are the cluster's directory, the node id and the node's class path. */
    public static void main(String[] arguments) {
        System.setProperty(CLASS_PATH_PROPERTY, arguments[2]);
        LocalCluster.open(Path.of(arguments[0])).spawnNode(Integer.parseInt(arguments[1]));
    }

    public static String getOwnClassPath() {
        return System.getProperty(CLASS_PATH_PROPERTY);
    }

    /** Returns the class path of the distribution or built checkout in {@code directory}. */
    public static String findClassPath(Path directory) throws IOException {
        for (String jar : new String[] {"lib/skyline-cli.jar", "target/runtime/current/lib/skyline-cli.jar"}) {
            if (Files.isRegularFile(directory.resolve(jar))) {
                return directory.resolve(jar).toRealPath().toString();
            }
        }
        throw new IllegalArgumentException(
                "--upgrade-to is %s, but must be a distribution, or a checkout in which bin/skyline has run"
                        .formatted(directory));
    }

    /** The launcher of the build in {@code classPath} selects the node's JVM flags, because its classes come first. */
    static void spawnNode(NodeProcess node, String classPath, Map<String, String> environment) {
        Map<String, String> variables = new HashMap<>(environment);
        variables.put("CLASSPATH", classPath + File.pathSeparator + getOwnClassPath());
        Commands.runCommand(
                variables,
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                NodeSpawner.class.getName(),
                node.configFile().resolveSibling(".").toString(),
                Integer.toString(node.id()),
                classPath);
    }
}
