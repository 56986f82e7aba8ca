package com.dellwyn.skyline.server.gateway;

import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.ServerCacheControl;
import com.linecorp.armeria.server.HttpStatusException;
import com.linecorp.armeria.server.ServerBuilder;
import com.linecorp.armeria.server.file.FileService;

/** Serves the files of the web console. */
final class ConsoleRoute {
    private static final String CONTENT_SECURITY_POLICY = "default-src 'none'; script-src 'self'; style-src 'self'; "
            + "img-src 'self' data:; connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

    private ConsoleRoute() {}

    static void addConsole(ServerBuilder builder) {
        FileService console = FileService.builder(ConsoleRoute.class.getClassLoader(), "console")
                .setHeader(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)
                .cacheControl(ServerCacheControl.REVALIDATED)
                .build();
        // The API's paths are excluded so that a wrong method on one stays a 405.
        builder.route()
                .path("regex:^/(?!v1/)")
                .build(console.decorate((delegate, context, request) -> delegate.serve(context, request)
                        .peekHeaders(headers -> {
                            if (headers.status().isError()) {
                                throw HttpStatusException.of(HttpStatus.NOT_FOUND);
                            }
                        })));
    }
}
