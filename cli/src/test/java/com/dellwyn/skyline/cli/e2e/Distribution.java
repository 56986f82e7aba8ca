package com.dellwyn.skyline.cli.e2e;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;

/** The distribution archive, unpacked outside the checkout. */
final class Distribution implements AutoCloseable {
    final Path directory;

    Distribution() throws IOException {
        directory = Files.createTempDirectory("skyline-distribution-");
        new Program(directory, List.of("tar", "xzf", System.getProperty("skyline.archive"), "--strip-components=1"))
                .awaitSuccess();
    }

    /** Starts bin/skyline, with the distribution as its working directory. */
    Program startSkyline(Object... arguments) {
        Stream<Object> launcher = Stream.of(directory.resolve("bin/skyline"));
        return startProgram(Stream.concat(launcher, Arrays.stream(arguments)).toArray());
    }

    Program startProgram(Object... command) {
        return new Program(
                directory, Arrays.stream(command).map(Object::toString).toList());
    }

    @Override
    public void close() throws IOException {
        PathUtils.deleteDirectory(directory);
    }
}
