package com.dellwyn.skyline.cli.output;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.util.Optional;
import org.apache.commons.io.output.ProxyOutputStream;
import org.jspecify.annotations.Nullable;

/** Standard output that keeps its last failure, which {@code System.out} and {@code PrintWriter} discard. */
public final class StandardOutput extends ProxyOutputStream {
    private volatile @Nullable String failure;

    public StandardOutput() {
        super(new FileOutputStream(FileDescriptor.out));
    }

    /** Returns why output was lost. A reader that closed its pipe, as {@code head} does, is not a failure. */
    public Optional<String> getFailure() {
        return Optional.ofNullable(failure).filter(message -> !message.equals("Broken pipe"));
    }

    @Override
    protected void handleIOException(IOException e) throws IOException {
        failure = String.valueOf(e.getMessage());
        throw e;
    }
}
