package com.dellwyn.skyline.server.gateway;

import com.dellwyn.skyline.server.gateway.admission.MeteredMarshaller;
import com.dellwyn.skyline.server.gateway.admission.RequestBudget;
import com.dellwyn.skyline.server.gateway.connection.GrpcCommandScanner;
import com.dellwyn.skyline.server.gateway.connection.PartialCommandBudget;
import com.linecorp.armeria.common.grpc.GrpcSerializationFormats;
import com.linecorp.armeria.server.ServerBuilder;
import com.linecorp.armeria.server.grpc.GrpcService;
import com.linecorp.armeria.server.grpc.GrpcServiceBuilder;
import io.grpc.BindableService;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServiceDescriptor;
import io.grpc.protobuf.services.ProtoReflectionServiceV1;
import java.util.List;

/** Adds the gRPC services to a server, each kind of call with its own limits. */
final class GrpcRoutes {
    /** The limit on each message, after decompression, of the watch calls, which the {@link RequestBudget} does not cover. */
    static final int MAX_SMALL_MESSAGE_BYTES = 192 << 10;

    /** A health or reflection message has one name, which its call retains. */
    private static final int MAX_NAME_MESSAGE_BYTES = 1 << 10;

    private final ServerBuilder server;
    private final int maxRequestBytes;

    GrpcRoutes(ServerBuilder server, int maxRequestBytes) {
        this.server = server;
        this.maxRequestBytes = maxRequestBytes;
    }

    void addApi(ServerServiceDefinition api, RequestBudget budget, PartialCommandBudget partialCommands) {
        server.service(
                createBuilder(maxRequestBytes)
                        .addService(selectMethods(api, true))
                        .decompressorRegistry(RequestBudget.DECOMPRESSORS)
                        .build(),
                service -> new MeteredGrpcService(service, budget));
        server.service(
                createBuilder(MAX_SMALL_MESSAGE_BYTES)
                        .addService(selectMethods(api, false))
                        .build(),
                service -> partialCommands
                        .meterCommands(service, account -> new GrpcCommandScanner(account)::scanChunk)
                        .decorate((delegate, context, request) -> {
                            // The limit on a request would bound the sum of a stream's commands.
                            context.setMaxRequestLength(0);
                            return GrpcWatchResponse.serveCall(delegate, context, request);
                        }));
    }

    /** These calls need no token, so they get no share of the budget. */
    void addHealthAndReflection(BindableService health) {
        addPublicService(health, 2 * MAX_NAME_MESSAGE_BYTES);
        addPublicService(ProtoReflectionServiceV1.newInstance(), MAX_SMALL_MESSAGE_BYTES);
    }

    private void addPublicService(BindableService definition, int maxBodyBytes) {
        server.service(
                createBuilder(MAX_NAME_MESSAGE_BYTES).addService(definition).build(),
                service -> new MeteredGrpcService(service, (delegate, context, request) -> {
                    context.setMaxRequestLength(maxBodyBytes);
                    return delegate.serve(context, request);
                }));
    }

    private GrpcServiceBuilder createBuilder(int maxMessageBytes) {
        int byteCount = Math.min(maxMessageBytes, maxRequestBytes);
        return GrpcService.builder()
                .supportedSerializationFormats(GrpcSerializationFormats.PROTO)
                .maxRequestMessageLength(byteCount)
                .exceptionHandler(new Errors(byteCount));
    }

    private static ServerServiceDefinition selectMethods(ServerServiceDefinition api, boolean hasOneRequest) {
        ServiceDescriptor.Builder descriptor = ServiceDescriptor.newBuilder(
                        api.getServiceDescriptor().getName())
                .setSchemaDescriptor(api.getServiceDescriptor().getSchemaDescriptor());
        List<ServerMethodDefinition<?, ?>> methods = api.getMethods().stream()
                .filter(method -> method.getMethodDescriptor().getType().clientSendsOneMessage() == hasOneRequest)
                .<ServerMethodDefinition<?, ?>>map(
                        method -> hasOneRequest ? MeteredMarshaller.meterRequests(method) : method)
                .toList();
        methods.forEach(method -> descriptor.addMethod(method.getMethodDescriptor()));
        ServerServiceDefinition.Builder definition = ServerServiceDefinition.builder(descriptor.build());
        methods.forEach(definition::addMethod);
        return definition.build();
    }
}
