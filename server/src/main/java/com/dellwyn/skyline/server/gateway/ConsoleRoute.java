package com.dellwyn.skyline.server.gateway;

import com.dellwyn.skyline.api.Pickup;
import com.dellwyn.skyline.api.SkylineRequest;
import com.google.common.hash.Hashing;
import com.google.common.io.Resources;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpHeaders;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.ServerCacheControl;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.HttpStatusException;
import com.linecorp.armeria.server.ServerBuilder;
import com.linecorp.armeria.server.ServiceRequestContext;
import com.linecorp.armeria.server.file.HttpFile;
import com.linecorp.armeria.server.file.MediaTypeResolver;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import org.jspecify.annotations.Nullable;

/** Serves the web console from memory. Armeria's FileService opens the jar for each request, and leaves it to the GC. */
final class ConsoleRoute {
    /** The API's paths are excluded so that a wrong method on one stays a 405. */
    static final String PATH_REGEX = "^/(?!v1/)";

    /** A link to the console may name the fields of a query. */
    private static final List<String> LINK_PARAMETER_NAMES = Stream.of(
                    Pickup.getDescriptor(), SkylineRequest.getDescriptor())
            .flatMap(message -> message.getFields().stream())
            .map(FieldDescriptor::getName)
            .filter(name -> !Set.of("pickup", "min_cut", "include_details").contains(name))
            .toList();

    private static final String PAGE_PATH = "/index.html";
    private static final String CONTENT_SECURITY_POLICY = "default-src 'none'; script-src 'self'; style-src 'self'; "
            + "img-src 'self' data:; connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

    private static final Pattern FILE_PATH = Pattern.compile("(/[\\w-]+){1,4}\\.\\w+");

    private final ClassLoader resources;
    private final Map<String, HttpService> filesByPath = new ConcurrentHashMap<>();

    private ConsoleRoute(ClassLoader resources) {
        this.resources = resources;
    }

    static void addConsole(ServerBuilder builder, ClassLoader resources) {
        builder.route().path("regex:" + PATH_REGEX).build(new ConsoleRoute(resources)::serveFile);
    }

    private HttpResponse serveFile(ServiceRequestContext context, HttpRequest request) throws Exception {
        String path = context.path().equals("/") ? PAGE_PATH : context.path();
        boolean isRead = request.method() == HttpMethod.GET || request.method() == HttpMethod.HEAD;
        HttpService file =
                isRead && FILE_PATH.matcher(path).matches() ? filesByPath.computeIfAbsent(path, this::loadFile) : null;
        if (file == null) {
            throw HttpStatusException.of(HttpStatus.NOT_FOUND);
        }
        UnusedInput.requireNoDeclaredBody(request);
        boolean isPage = path.equals(PAGE_PATH);
        try {
            UnusedInput.requireKnownParameters(context, isPage ? LINK_PARAMETER_NAMES : List.of());
        } catch (StatusRuntimeException e) {
            if (!isPage || !request.headers().get(HttpHeaderNames.ACCEPT, "").contains("text/html")) {
                throw e;
            }
            // A browser shows the page whatever its status, so a link to which a mail program has added a parameter
            // opens.
            return file.serve(context, request)
                    .mapHeaders(headers -> headers.status().isSuccess()
                            ? headers.toBuilder()
                                    .status(HttpStatus.BAD_REQUEST)
                                    .removeAndThen(HttpHeaderNames.ETAG)
                                    .build()
                            : headers);
        }
        return file.serve(context, request);
    }

    private @Nullable HttpService loadFile(String path) {
        URL url = resources.getResource("console" + path);
        if (url == null) {
            return null;
        }
        try {
            byte[] content = Resources.toByteArray(url);
            HttpService plain = createService(path, content, HttpHeaders.of());
            // Compressed, most of the console fits a socket's send buffer, so a slow download holds few requests here.
            HttpService compressed = createService(
                    path,
                    Gzip.compressBytes(content, Deflater.DEFAULT_COMPRESSION),
                    HttpHeaders.of(HttpHeaderNames.CONTENT_ENCODING, "gzip"));
            return (context, request) ->
                    (Gzip.isAccepted(request.headers()) ? compressed : plain).serve(context, request);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static HttpService createService(String path, byte[] content, HttpHeaders headers) {
        String entityTag = Hashing.sha256().hashBytes(content).toString();
        return HttpFile.builder(HttpData.wrap(content))
                .contentType(Objects.requireNonNullElse(
                        MediaTypeResolver.ofDefault().guessFromPath(path, null), MediaType.OCTET_STREAM))
                .entityTag((_, _) -> entityTag)
                .lastModified(false)
                .setHeaders(headers)
                .setHeader(HttpHeaderNames.VARY, "accept-encoding")
                .setHeader(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)
                .cacheControl(ServerCacheControl.REVALIDATED)
                .build()
                .asService();
    }
}
