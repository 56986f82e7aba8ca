package com.dellwyn.skyline.server.gateway;

import com.dellwyn.skyline.api.ExportPage;
import com.dellwyn.skyline.server.gateway.limit.PageReadQueue;
import com.dellwyn.skyline.server.partition.Fleet;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** Copies an export to a client, one page at a time. */
final class ExportPump {
    private ExportPump() {}

    /**
     * Passes each page to {@code writer}, whose future completes when the client can take the next page, and fails when
     * the client has gone. Tasks on {@code workers} may block.
     */
    static CompletableFuture<Void> copyPages(
            Fleet fleet, PageReadQueue pageReads, Executor workers, Function<ExportPage, CompletableFuture<?>> writer) {
        return CompletableFuture.runAsync(
                () -> {
                    try (Fleet.Export export = fleet.openExport().join()) {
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
