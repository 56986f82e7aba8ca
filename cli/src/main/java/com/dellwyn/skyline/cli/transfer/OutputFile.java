package com.dellwyn.skyline.cli.transfer;

import com.dellwyn.skyline.server.cluster.AtomicFiles;
import com.google.common.base.Splitter;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;

/** The destination of an export or a backup, and what its name says about the content. */
public final class OutputFile {
    /** Writes the whole content, and does not close {@code output}. */
    public interface ContentWriter {
        void writeContent(OutputStream output) throws IOException;
    }

    private static final Path STANDARD_OUTPUT = Path.of("/dev/stdout");

    /** Such a path resolves to the file that the shell has opened, which must not be replaced. */
    private static final Pattern DESCRIPTOR_PATH = Pattern.compile("/dev/std(out|err)|/(dev|proc/self)/fd/\\d+");

    private static final Map<String, FileFormat> FORMATS_BY_EXTENSION = Map.of(
            "csv", FileFormat.CSV, "jsonl", FileFormat.JSONL, "ndjson", FileFormat.JSONL, "json", FileFormat.JSONL);
    private static final Set<String> UNSUPPORTED_EXTENSIONS = Set.of(
            "7z", "br", "bz2", "lz4", "lzma", "rar", "tar", "tgz", "xz", "z", "zip", "zst", "zstd", "arrow", "avro",
            "db", "feather", "geojson", "gpx", "htm", "html", "kml", "ods", "orc", "parquet", "pdf", "sql", "sqlite",
            "tsv", "xls", "xlsx", "xml", "yaml", "yml");
    private static final Pattern BACKUP_NAME = Pattern.compile("(?i)backup|\\.bak\\b");
    private static final int GZIP_BUFFER_BYTES = 1 << 16;

    private final Path path;
    private final boolean isStandardOutput;
    private final boolean isDescriptor;
    private final String name;
    private final List<String> extensions;

    /**
     * {@code path} is {@code -} for standard output. If that is redirected to a file, and the system tells which, that file's name
     * counts. Throws IllegalArgumentException if the name suggests a format that cannot be written.
     */
    public OutputFile(Path path) throws IOException {
        isStandardOutput = path.toString().equals("-");
        this.path = isStandardOutput ? STANDARD_OUTPUT : path.toAbsolutePath();
        if (Files.isDirectory(this.path)) {
            throw new IllegalArgumentException(path + " is a directory; expected a file");
        }
        isDescriptor = DESCRIPTOR_PATH.matcher(this.path.normalize().toString()).matches();
        boolean isRedirected = isDescriptor && Files.isSymbolicLink(this.path) && Files.isRegularFile(this.path);
        name = String.valueOf((isRedirected ? resolveLinks(this.path) : this.path).getFileName());
        List<String> parts = Splitter.on('.').splitToList(name.toLowerCase(Locale.ROOT));
        extensions = parts.subList(1, parts.size()).reversed();
        extensions.stream()
                .takeWhile(extension -> !FORMATS_BY_EXTENSION.containsKey(extension))
                .filter(UNSUPPORTED_EXTENSIONS::contains)
                .findFirst()
                .ifPresent(extension -> {
                    throw new IllegalArgumentException(
                            "the name %s suggests the format .%s, which cannot be written; the only compression is .gz, and the formats are .jsonl and, for an export, .csv"
                                    .formatted(name, extension));
                });
    }

    public String getName() {
        return name;
    }

    /** Returns the format of the last extension that has one, as in {@code fleet.jsonl.1.gz}. */
    public Optional<FileFormat> findFormat() {
        return extensions.stream()
                .filter(FORMATS_BY_EXTENSION::containsKey)
                .findFirst()
                .map(FORMATS_BY_EXTENSION::get);
    }

    public boolean hasBackupName() {
        return BACKUP_NAME.matcher(name).find();
    }

    /** A failure leaves an existing regular file as it was, unless the shell has opened it. */
    public void writeFile(ContentWriter writer) throws IOException {
        if (isStandardOutput) {
            writeStream(writer, new FileOutputStream(FileDescriptor.out));
        } else if (isDescriptor || (Files.exists(path) && !Files.isRegularFile(path))) {
            try (OutputStream output = Files.newOutputStream(path, StandardOpenOption.APPEND)) {
                writeStream(writer, output);
            }
        } else {
            replaceFile(writer);
        }
    }

    private void replaceFile(ContentWriter writer) throws IOException {
        Path target = Files.exists(path) ? path.toRealPath() : path;
        Path directory = Objects.requireNonNull(target.getParent()).toRealPath();
        Path temporaryFile = Files.createTempFile(directory, ".skyline", ".tmp");
        temporaryFile.toFile().deleteOnExit();
        try (FileChannel channel = FileChannel.open(temporaryFile, StandardOpenOption.WRITE)) {
            writeStream(writer, Channels.newOutputStream(channel));
            channel.force(true);
        }
        Files.move(temporaryFile, target, StandardCopyOption.ATOMIC_MOVE);
        AtomicFiles.syncPath(directory);
    }

    private void writeStream(ContentWriter writer, OutputStream output) throws IOException {
        if (!extensions.contains("gz") && !extensions.contains("gzip")) {
            writer.writeContent(output);
            return;
        }
        var compressed = new GZIPOutputStream(output, GZIP_BUFFER_BYTES) {
            {
                def.setLevel(Deflater.BEST_SPEED);
            }
        };
        writer.writeContent(compressed);
        compressed.finish();
    }

    /** Unlike {@link Path#toRealPath}, this also accepts the descriptor of a deleted file. */
    private static Path resolveLinks(Path link) throws IOException {
        return Files.isSymbolicLink(link) ? resolveLinks(link.resolveSibling(Files.readSymbolicLink(link))) : link;
    }
}
