package com.dellwyn.skyline.server.jvm;

import com.dellwyn.skyline.server.proto.NodeSettings;
import com.google.common.hash.Hashing;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The class data sharing archive from which a node starts, in {@code cache/} beside the installation's {@code lib/}. A
 * node without one records its classes for {@link ClassArchiveBuilder}. See journal/launcher.md.
 *
 * <p>The name is {@code node-VARIANT-BUILD.jsa}. The variant stands for the roles and JVM flags, and the build for the
 * JDK and the jars, so a stale archive is never selected.
 */
public record ClassArchive(Path file) {
    /** The flags that set the maximum size of the heap. */
    public static final String HEAP_SIZE_FLAG = "-Xmx\\S+|-XX:(MaxHeapSize|MaxRAM|MaxRAMPercentage)=\\S+";

    static final String FILE_PROPERTY = "skyline.classArchive";

    /** The flags that must be equal when an archive is written and read. */
    static final Pattern LAYOUT_FLAG = Pattern.compile(
            "--add-modules=.*|--enable-native-access=.*|-XX:[+-]Use(\\w+GC|CompactObjectHeaders|Compressed\\w+)");

    /** The flags with which a user takes control of class data sharing. */
    private static final Pattern SHARING_FLAG = Pattern.compile("-Xshare:.*|-XX:.?(AOT|\\w*Archive|DumpLoaded).*");

    /** Returns the flags to add to {@code jvmFlags}: none if there is no archive and none can be written. */
    public static List<String> createFlags(NodeSettings settings, List<String> jvmFlags, String classPath) {
        Path jar = Path.of(classPath).toAbsolutePath();
        if (!Files.isRegularFile(jar) || jvmFlags.stream().anyMatch(SHARING_FLAG.asMatchPredicate())) {
            return List.of();
        }
        String variant = computeHash(List.of(
                settings.getRolesList(),
                settings.hasSecurityDir(),
                jvmFlags.stream().filter(LAYOUT_FLAG.asMatchPredicate()).toList()));
        Path libraryDirectory = jar.resolve("..").normalize();
        String name = "node-%s-%s.jsa".formatted(variant, computeBuildHash(libraryDirectory));
        return new ClassArchive(libraryDirectory.resolveSibling("cache").resolve(name)).createFlags();
    }

    /** The JVM replaces {@code %p} with {@code pid} and its process id. */
    Path getClassList(String processName) {
        return file.resolveSibling("classes-" + processName + ".txt");
    }

    /** Matches the files of this variant, from any build. */
    String getVariantGlob() {
        return file.getFileName().toString().replaceFirst("[^-]*$", "*");
    }

    private List<String> createFlags() {
        String property = "-D%s=%s".formatted(FILE_PROPERTY, file);
        if (Files.isReadable(file)) {
            // Without the checksums, a corrupt archive would crash the JVM or change its code.
            return List.of(property, "-XX:SharedArchiveFile=" + file, "-XX:+VerifySharedSpaces");
        }
        try {
            return Files.isWritable(Files.createDirectories(file.getParent()))
                    ? List.of(property, "-XX:DumpLoadedClassList=" + getClassList("%p"))
                    : List.of();
        } catch (IOException e) {
            return List.of();
        }
    }

    private static String computeBuildHash(Path libraryDirectory) {
        File[] jars = libraryDirectory.toFile().listFiles();
        return computeHash(List.of(
                System.getProperty("java.home"),
                System.getProperty("java.vm.version"),
                Arrays.stream(jars == null ? new File[0] : jars)
                        .map(jar -> jar + " " + jar.length() + " " + jar.lastModified())
                        .sorted()
                        .toList()));
    }

    private static String computeHash(List<?> values) {
        return Hashing.farmHashFingerprint64()
                .hashString(values.toString(), StandardCharsets.UTF_8)
                .toString();
    }
}
