package com.dellwyn.skyline.server.gateway;

import com.dellwyn.skyline.api.ChangePage;
import com.dellwyn.skyline.server.gateway.admission.PageReadQueue;
import com.dellwyn.skyline.server.gateway.watch.QueryService;
import com.dellwyn.skyline.server.router.Fleet;
import com.linecorp.armeria.server.ServiceRequestContext;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Ties a long poll of the change feed to its request. While it waits, it holds no slot of the {@link PageReadQueue}. */
record ChangePoll(ServiceRequestContext context, PageReadQueue pageReads, QueryService queries) implements Fleet.Poll {
    @Override
    public CompletableFuture<ChangePage> scheduleRead(Supplier<CompletableFuture<ChangePage>> read) {
        return pageReads.readMergedPage(context, read, page -> page.getChangesCount() > 0);
    }

    @Override
    public boolean shouldEnd() {
        return context.log().isComplete() || queries.isClosing();
    }
}
