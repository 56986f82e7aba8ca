package com.dellwyn.skyline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.cli.e2e.Program;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs bin/skyline in a checkout whose Maven and JDK are scripts. */
final class LauncherTest {
    @TempDir
    Path directory;

    private Path checkout;
    private Path link;

    @BeforeEach
    void createCheckout() throws IOException {
        checkout = directory.resolve("check out");
        writeScript("bin/find-jdk", "echo \"$(dirname \"$0\")/../jdk\"");
        writeScript("jdk/bin/java", "echo \"${@: -1}\"");
        writeScript("bin/maven", """
                cd "$(dirname "$0")/.."
                echo built | tee -a builds
                sleep 0.3
                [ ! -e broken ] && mkdir -p cli/target/distribution/skyline/lib""");
        for (String source : List.of(
                "pom.xml", "cli/pom.xml", "cli/src/main/Main.java", "clients/javascript/skyline-client/index.js")) {
            writeScript(source, "");
        }
        Path launcher = Path.of(System.getProperty("skyline.root"), "bin", "skyline");
        Files.copy(launcher, checkout.resolve("bin/skyline"), StandardCopyOption.COPY_ATTRIBUTES);
        link = Files.createSymbolicLink(directory.resolve("link"), checkout.resolve("bin/skyline"));
    }

    @Test
    void buildsOnceAndAgainOnlyAfterAChange() throws IOException {
        List<Program> firstRuns = Stream.generate(this::startLauncher).limit(3).toList();
        firstRuns.forEach(run -> assertThat(run.awaitSuccess()).isEqualTo("two words\n"));
        assertThat(startLauncher().awaitExit().stderr()).isEmpty();
        assertThat(Files.readAllLines(checkout.resolve("builds"))).hasSize(1);

        Files.delete(checkout.resolve("cli/src/main/Main.java"));
        startLauncher().awaitSuccess();
        assertThat(Files.readAllLines(checkout.resolve("builds"))).hasSize(2);
    }

    @Test
    void reportsAFailedBuildOnStandardError() throws IOException {
        Files.createFile(checkout.resolve("broken"));
        Program.Result result = startLauncher().awaitExit();

        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.stdout()).isEmpty();
        assertThat(result.stderr()).contains("built", "the build failed");
    }

    @Test
    void deletesOldBuildsExceptThoseOfRunningProcesses() throws IOException {
        startLauncher().awaitSuccess();
        Path runtimes = checkout.resolve("target/runtime");
        Path usedLibrary = runtimes.resolve("current/lib").toRealPath();
        Process node = new ProcessBuilder("bash", "-c", "read", usedLibrary + "/skyline-cli.jar").start();
        try {
            for (int buildIndex = 0; buildIndex < 4; buildIndex++) {
                writeScript("cli/src/main/Main.java", "");
                startLauncher().awaitSuccess();
            }
        } finally {
            node.destroy();
        }

        assertThat(usedLibrary).exists();
        assertThat(runtimes.toFile().list((_, name) -> name.startsWith("build.")))
                .hasSize(4);
    }

    @ParameterizedTest
    @ValueSource(strings = {"LANG=C", "LANG=xx_XX.UTF-8", "LC_CTYPE=UTF-8", "LC_TIME=xx_XX.UTF-8"})
    @EnabledOnOs(OS.LINUX)
    void replacesALocaleThatIsNotInstalled(String assignment) throws IOException {
        writeScript("jdk/bin/java", "locale charmap 2>&1");
        List<String> command = List.of("env", "-u", "LC_ALL", "LANG=C.UTF-8", assignment, link.toString(), "status");

        assertThat(new Program(directory, command).awaitSuccess()).isEqualTo("UTF-8\n");
    }

    private Program startLauncher() {
        return new Program(directory, List.of(link.toString(), "status", "two words"));
    }

    private void writeScript(String name, String body) throws IOException {
        Path file = checkout.resolve(name);
        Files.createDirectories(file.getParent());
        Files.writeString(file, "#!/usr/bin/env bash\n" + body + "\n");
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwx------"));
    }
}
