package com.dellwyn.skyline.server.gateway;

import com.dellwyn.skyline.server.gateway.admission.RequestBudget;
import com.linecorp.armeria.common.ExchangeType;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.stream.ClosedStreamException;
import com.linecorp.armeria.server.DecoratingHttpServiceFunction;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.RoutingContext;
import com.linecorp.armeria.server.ServiceRequestContext;
import com.linecorp.armeria.server.SimpleDecoratingHttpService;
import io.grpc.StatusRuntimeException;

/** Applies a limit on bodies, such as the {@link RequestBudget}, to gRPC calls. */
final class MeteredGrpcService extends SimpleDecoratingHttpService {
    private final HttpService delegate;
    private final DecoratingHttpServiceFunction budget;

    MeteredGrpcService(HttpService delegate, DecoratingHttpServiceFunction budget) {
        super(delegate);
        this.delegate = delegate;
        this.budget = budget;
    }

    /** Armeria would otherwise buffer the whole body of a unary call before the budget could refuse it. */
    @Override
    public ExchangeType exchangeType(RoutingContext context) {
        return delegate.exchangeType(context).isResponseStreaming()
                ? ExchangeType.BIDI_STREAMING
                : ExchangeType.REQUEST_STREAMING;
    }

    @Override
    public HttpResponse serve(ServiceRequestContext context, HttpRequest request) throws Exception {
        // Armeria aborts a response with a status when the client disconnects, and would log that as unexpected.
        return budget.serve(delegate, context, request)
                .mapError(failure -> failure instanceof StatusRuntimeException ? ClosedStreamException.get() : failure);
    }
}
