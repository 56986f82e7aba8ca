package com.dellwyn.skyline.server.peer;

import com.dellwyn.skyline.server.security.TlsFiles;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a call that was meant for another node or cluster, which happens when an address is reused, and with TLS a
 * call from a certificate that is not a node's.
 */
final class PeerVerifier implements ServerInterceptor {
    private static final Metadata.Key<String> TARGET_KEY =
            Metadata.Key.of("skyline-target", Metadata.ASCII_STRING_MARSHALLER);

    private final String localTarget;
    private final boolean requiresCertificate;

    PeerVerifier(String clusterName, int nodeId, boolean requiresCertificate) {
        this.localTarget = formatTarget(clusterName, nodeId);
        this.requiresCertificate = requiresCertificate;
    }

    static Metadata createHeaders(String clusterName, int nodeId) {
        Metadata headers = new Metadata();
        headers.put(TARGET_KEY, formatTarget(clusterName, nodeId));
        return headers;
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        if (requiresCertificate && !isNodeSession(call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION))) {
            return refuseCall(
                    call, Status.PERMISSION_DENIED.withDescription("The peer port requires a node certificate"));
        }
        String target = headers.get(TARGET_KEY);
        if (!localTarget.equals(target)) {
            return refuseCall(
                    call,
                    Status.UNAVAILABLE.withDescription(
                            "The call is for %s, but reached %s".formatted(target, localTarget)));
        }
        return next.startCall(call, headers);
    }

    private static String formatTarget(String clusterName, int nodeId) {
        return "node " + nodeId + " of cluster " + clusterName;
    }

    private static boolean isNodeSession(@Nullable SSLSession session) {
        try {
            return session != null && TlsFiles.isNodeSubject(session.getPeerPrincipal());
        } catch (SSLPeerUnverifiedException e) {
            return false;
        }
    }

    private static <Q, R> ServerCall.Listener<Q> refuseCall(ServerCall<Q, R> call, Status status) {
        call.close(status, new Metadata());
        return new ServerCall.Listener<>() {};
    }
}
