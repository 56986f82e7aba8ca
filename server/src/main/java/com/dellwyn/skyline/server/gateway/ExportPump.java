package com.dellwyn.skyline.server.gateway;

import com.dellwyn.skyline.server.gateway.admission.PageReadQueue;
import com.dellwyn.skyline.server.router.Fleet;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;

/** Copies an export or a backup to a client, one page at a time. */
final class ExportPump {
    private ExportPump() {}

    /**
     * Passes each page to {@code writer}, whose future completes when the client can take the next page, and fails when
     * the client has gone. Tasks on {@code workers} may block.
     */
    static <P> CompletableFuture<Void> copyPages(
            Supplier<CompletableFuture<Fleet.Export<P>>> opener,
            PageReadQueue pageReads,
            Executor workers,
            Function<P, CompletableFuture<?>> writer) {
        return CompletableFuture.runAsync(
                () -> {
                    try (Fleet.Export<P> export = opener.get().join()) {
                        Optional<CompletableFuture<?>> demand;
                        do {
                            demand = pageReads.readExportPage(export, export::readPage, page -> page.map(writer));
                            demand.ifPresent(CompletableFuture::join);
                        } while (demand.isPresent());
                    }
                },
                workers);
    }
}
