package com.dellwyn.skyline.server.node;

import com.dellwyn.skyline.engine.zone.Zone;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URISyntaxException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Has the engine's classes that use the Vector API compiled early. They are up to 100 times slower without the
 * optimizing compiler, which needs only half a second for them unless they queue behind their callers. See
 * journal/restarts.md.
 */
final class VectorKernels {
    private static final String CLASS_SUFFIX = ".class";
    private static final String VECTOR_PACKAGE = "jdk/incubator/vector/";
    private static final String THRESHOLD_FLAG = "-XX:CompileCommand=CompileThresholdScaling,%s::*,0.02";

    private VectorKernels() {}

    static List<String> createFlags() {
        return Stream.concat(
                        Stream.of("-XX:CompileCommand=quiet"),
                        findClassNames().stream().map(THRESHOLD_FLAG::formatted))
                .toList();
    }

    /** Reads the engine's class files, so that no list here can become outdated. */
    private static List<String> findClassNames() {
        try {
            Path location = Path.of(Zone.class
                    .getProtectionDomain()
                    .getCodeSource()
                    .getLocation()
                    .toURI());
            if (Files.isDirectory(location)) {
                return findClassNames(location);
            }
            try (FileSystem jar = FileSystems.newFileSystem(location)) {
                return findClassNames(jar.getPath("/"));
            }
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read the engine's classes", e);
        } catch (URISyntaxException e) {
            throw new IllegalStateException("The engine's location is not a valid URI", e);
        }
    }

    private static List<String> findClassNames(Path root) throws IOException {
        List<String> names = new ArrayList<>();
        try (Stream<Path> files = Files.walk(root)) {
            for (Path file : files.sorted().toList()) {
                String name = root.relativize(file).toString();
                if (name.endsWith(CLASS_SUFFIX)
                        && Files.readString(file, StandardCharsets.ISO_8859_1).contains(VECTOR_PACKAGE)) {
                    names.add(name.replace(CLASS_SUFFIX, "").replace('/', '.'));
                }
            }
        }
        return names;
    }
}
