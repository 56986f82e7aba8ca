package com.dellwyn.skyline.server.jvm;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.server.proto.NodeSettings;
import com.dellwyn.skyline.server.runtime.CpuTimes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ClassArchiveTest {
    private static final List<String> JVM_FLAGS = List.of("-XX:+UseSerialGC", "-Xmx256m");
    private static final String CLASS_LIST = "java/lang/Object\njava/util/ArrayList\n@lambda-pro";

    @TempDir
    Path directory;

    private Path jar;

    @BeforeEach
    void createJar() throws IOException {
        jar = Files.createDirectories(directory.resolve("with space/lib")).resolve("main.jar");
        new JarOutputStream(Files.newOutputStream(jar), new Manifest()).close();
    }

    @Test
    void waitsUntilHalfOfTheCpuTimeIsIdle() throws InterruptedException {
        Queue<CpuTimes> samples = new ArrayDeque<>(List.of(
                new CpuTimes(0, 500, 500), new CpuTimes(0, 540, 600), new CpuTimes(0, 590, 700), CpuTimes.UNKNOWN));

        ClassArchiveBuilder.waitUntilIdle(samples::remove, Duration.ZERO);

        assertThat(samples).containsExactly(CpuTimes.UNKNOWN);
    }

    @Test
    void replacesAStaleArchiveAndStartsDespiteACorruptOne() throws Exception {
        Path staleFile = Files.writeString(getArchive().file(), "stale");
        Files.setLastModifiedTime(jar, FileTime.fromMillis(1_000_000));
        assertThat(createFlags(JVM_FLAGS)).anyMatch(flag -> flag.startsWith("-XX:DumpLoadedClassList="));

        new ClassArchiveBuilder(getArchive(), JVM_FLAGS, jar.toString()).buildArchive(CLASS_LIST);
        assertThat(staleFile).doesNotExist();
        assertThat(readJvmVersion()).contains("sharing)");

        Path file = getArchive().file();
        byte[] content = Files.readAllBytes(file);
        content[content.length / 2] ^= 1;
        Files.delete(file);
        Files.write(file, content);
        assertThat(readJvmVersion()).doesNotContain("sharing)");
    }

    @Test
    void failedBuildLeavesOnlyItsLockFile() throws IOException {
        ClassArchiveBuilder builder = new ClassArchiveBuilder(getArchive(), List.of("-XmxInvalid"), jar.toString());

        assertThatThrownBy(() -> builder.buildArchive(CLASS_LIST)).hasMessageContaining("exited with code 1");
        try (Stream<Path> files = Files.list(getArchive().file().getParent())) {
            assertThat(files).singleElement().asString().endsWith(".lock");
        }
    }

    @Test
    void addsNoFlagsIfTheUserControlsSharingOrTheCacheCannotBeCreated() throws IOException {
        assertThat(createFlags(List.of("-Xshare:off"))).isEmpty();
        assertThat(createFlags(List.of("-XX:AOTCache=node.aot"))).isEmpty();
        assertThat(createFlags(List.of("-XX:+AutoCreateSharedArchive"))).isEmpty();

        Files.createFile(jar.getParent().resolveSibling("cache"));
        assertThat(createFlags(JVM_FLAGS)).isEmpty();
    }

    private List<String> createFlags(List<String> jvmFlags) {
        return ClassArchive.createFlags(NodeSettings.getDefaultInstance(), jvmFlags, jar.toString());
    }

    private ClassArchive getArchive() {
        return new ClassArchive(Path.of(createFlags(JVM_FLAGS).getFirst().replaceFirst("[^=]*=", "")));
    }

    private String readJvmVersion() throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/java"));
        command.addAll(JVM_FLAGS);
        command.addAll(createFlags(JVM_FLAGS));
        command.addAll(List.of("-cp", jar.toString(), "-version"));
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return output;
    }
}
