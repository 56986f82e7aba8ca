package com.dellwyn.skyline.server.gateway;

import com.linecorp.armeria.server.HttpService;
import io.grpc.Status;
import java.util.function.Supplier;

/** Answers in the API's error format, over HTTP and gRPC, on a node whose gateway has not started. */
public final class UnavailableRoute {
    private UnavailableRoute() {}

    public static HttpService createService(Supplier<String> reason) {
        return (_, request) -> Errors.createRefusal(request, Status.UNAVAILABLE.withDescription(reason.get()));
    }
}
