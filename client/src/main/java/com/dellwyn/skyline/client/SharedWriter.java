package com.dellwyn.skyline.client;

import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One writer for all overlapping calls, because only the updates of one writer keep their order. Thread-safe. */
final class SharedWriter {
    private final Supplier<UpdateWriter> opener;
    private @Nullable UpdateWriter openWriter;
    private int callCount;

    SharedWriter(Supplier<UpdateWriter> opener) {
        this.opener = opener;
    }

    List<UpdateResult> applyUpdates(List<Update> updates) {
        UpdateWriter writer = acquireWriter();
        try {
            List<CompletableFuture<UpdateResult>> futures =
                    updates.stream().map(writer::submit).toList();
            return futures.stream().map(CompletableFuture::join).toList();
        } finally {
            releaseWriter(writer);
        }
    }

    private synchronized UpdateWriter acquireWriter() {
        if (openWriter == null) {
            openWriter = opener.get();
        }
        callCount++;
        return openWriter;
    }

    private synchronized void releaseWriter(UpdateWriter writer) {
        if (--callCount == 0) {
            openWriter = null;
            writer.close();
        }
    }
}
