package com.dellwyn.skyline.server.security;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last valid value of some files. It compares their contents, because a mounted secret changes by a symbolic link, and
 * a copy may keep its modification time. One thread calls {@link #reloadIfChanged}, and any thread may read.
 */
final class WatchedFiles<T> implements Supplier<T> {
    @FunctionalInterface
    interface Loader<T> {
        T loadValue() throws IOException;
    }

    private static final Logger LOG = LoggerFactory.getLogger(WatchedFiles.class);

    private final List<Path> files;
    private final Loader<T> loader;
    private final Consumer<T> listener;
    private volatile T value;
    private volatile @Nullable String failureMessage;
    private HashCode loadedHash;
    private HashCode previousHash;

    /** Loads the first value. {@code listener} gets that and each later one. */
    WatchedFiles(List<Path> files, Loader<T> loader, Consumer<T> listener) throws IOException {
        this.files = files;
        this.loader = loader;
        this.listener = listener;
        loadedHash = hashFiles(files);
        previousHash = loadedHash;
        value = loader.loadValue();
        listener.accept(value);
    }

    @Override
    public T get() {
        return value;
    }

    /** Returns whether the files are invalid, so that an earlier value is in use. */
    boolean isFailing() {
        return failureMessage != null;
    }

    /** Loads only contents that two consecutive calls have seen, so that a file that is being written revokes nothing. */
    void reloadIfChanged() {
        HashCode hash = hashFiles(files);
        boolean isStable = hash.equals(previousHash);
        previousHash = hash;
        if (hash.equals(loadedHash)) {
            failureMessage = null;
        } else if (isStable) {
            reloadValue(hash);
        }
    }

    private void reloadValue(HashCode hash) {
        try {
            T newValue = loader.loadValue();
            if (hashFiles(files).equals(hash)) {
                listener.accept(newValue);
                value = newValue;
                loadedHash = hash;
                failureMessage = null;
                LOG.info("Reloaded {}", files);
            }
        } catch (IOException | IllegalArgumentException e) {
            String message = String.valueOf(e.getMessage());
            if (!message.equals(failureMessage)) {
                LOG.warn("The earlier contents of {} stay in use: {}", files, message);
            }
            failureMessage = message;
        }
    }

    private static HashCode hashFiles(List<Path> files) {
        Hasher hasher = Hashing.sha256().newHasher();
        for (Path file : files) {
            try {
                byte[] content = Files.readAllBytes(file);
                hasher.putInt(content.length).putBytes(content);
            } catch (IOException e) {
                // The loader reports the cause.
                hasher.putInt(-1);
            }
        }
        return hasher.hash();
    }
}
