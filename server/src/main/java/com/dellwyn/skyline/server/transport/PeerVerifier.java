package com.dellwyn.skyline.server.transport;

import com.dellwyn.skyline.engine.certificate.CertifiedFleet.Listener;
import com.dellwyn.skyline.server.proto.ControlGrpc;
import com.dellwyn.skyline.server.proto.HandshakeGrpc;
import com.dellwyn.skyline.server.proto.NodeIdentity;
import com.dellwyn.skyline.server.proto.RecoveryGrpc;
import com.dellwyn.skyline.server.runtime.VersionRange;
import com.dellwyn.skyline.server.security.PeerTls;
import com.dellwyn.skyline.server.security.TlsFiles;
import com.google.common.cache.CacheBuilder;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.protobuf.ProtoUtils;
import java.time.Duration;
import java.util.concurrent.ConcurrentMap;
import java.util.stream.IntStream;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Refuses a call from a node of an incompatible version or another cluster id, a call that was meant for another node or cluster name,
 * which happens when an address is reused, and with TLS a call from a certificate that is not a node's.
 */
final class PeerVerifier implements ServerInterceptor {
    private static final Logger LOG = LoggerFactory.getLogger(PeerVerifier.class);
    private static final Duration LOG_INTERVAL = Duration.ofSeconds(30);
    private static final int MAX_LOGGED_REFUSAL_COUNT = 10_000;

    private static final Metadata.Key<String> TARGET_KEY =
            Metadata.Key.of("skyline-target", Metadata.ASCII_STRING_MARSHALLER);
    private static final Metadata.Key<NodeIdentity> CALLER_KEY =
            Metadata.Key.of("skyline-caller-bin", ProtoUtils.metadataMarshaller(NodeIdentity.getDefaultInstance()));

    /** Follows the target in the header of a node before 0.7.0. */
    private static final String VERSION_SEPARATOR = " from version ";

    private final PeerIdentity identity;
    private final String localTarget;
    private final @Nullable PeerTls tls;
    private final ConcurrentMap<String, Boolean> loggedRefusals = CacheBuilder.newBuilder()
            .expireAfterWrite(LOG_INTERVAL)
            .maximumSize(MAX_LOGGED_REFUSAL_COUNT)
            .<String, Boolean>build()
            .asMap();

    PeerVerifier(PeerIdentity identity, @Nullable PeerTls tls) {
        this.identity = identity;
        this.localTarget = formatTarget(identity.clusterName(), identity.nodeId());
        this.tls = tls;
    }

    /** Returns the interceptor that adds the verified headers to the calls from {@code caller} to {@code targetNodeId}. */
    static ClientInterceptor createHeaderWriter(PeerIdentity caller, int targetNodeId) {
        String target = formatTarget(caller.clusterName(), targetNodeId);
        return new ClientInterceptor() {
            @Override
            public <Q, R> ClientCall<Q, R> interceptCall(
                    MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
                return new ForwardingClientCall.SimpleForwardingClientCall<>(next.newCall(method, options)) {
                    @Override
                    public void start(Listener<R> listener, Metadata headers) {
                        headers.put(TARGET_KEY, target);
                        headers.put(CALLER_KEY, caller.toMessage());
                        super.start(listener, headers);
                    }
                };
            }
        };
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        SSLSession session = call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION);
        if (tls != null && !isNodeSession(session)) {
            return refuseCall(
                    call, Status.PERMISSION_DENIED.withDescription("The peer port requires a node certificate"));
        }
        if (tls != null && session != null && !tls.isTrusted(session)) {
            return refuseCall(
                    call, Status.UNAVAILABLE.withDescription("The caller's certificate is not valid under ca.pem"));
        }
        String refusal = findRefusal(String.valueOf(call.getMethodDescriptor().getServiceName()), headers);
        return refusal == null
                ? next.startCall(call, headers)
                : refuseCall(call, Status.UNAVAILABLE.withDescription(refusal));
    }

    private @Nullable String findRefusal(String serviceName, Metadata headers) {
        String target = headers.get(TARGET_KEY);
        if (target == null || !(target.equals(localTarget) || target.startsWith(localTarget + VERSION_SEPARATOR))) {
            return "The call is for %s, but reached %s".formatted(target, localTarget);
        }
        if (serviceName.equals(HandshakeGrpc.SERVICE_NAME)) {
            return null;
        }
        NodeIdentity caller = headers.get(CALLER_KEY);
        if (caller == null) {
            return "The call does not name its caller";
        }
        if (!isCompatible(caller)) {
            return logRefusal(
                    "Node %d of release %s (%s, active %d) refuses node %d of release %s (%s, active %d). Run a release that supports the active version on both"
                            .formatted(
                                    identity.nodeId(),
                                    identity.buildVersion(),
                                    identity.versions(),
                                    identity.activeVersion().getAsInt(),
                                    caller.getNodeId(),
                                    caller.getBuildVersion(),
                                    caller.getProtocol(),
                                    caller.getActiveVersion()));
        }
        return findClusterRefusal(serviceName, caller);
    }

    /** An empty node obtains its id from control, and an operator's command has none. */
    private @Nullable String findClusterRefusal(String serviceName, NodeIdentity caller) {
        String clusterId = identity.clusterId().get();
        if (caller.getClusterId().equals(clusterId)) {
            return null;
        }
        if (clusterId.isEmpty() || caller.getClusterId().isEmpty()) {
            return serviceName.equals(ControlGrpc.SERVICE_NAME) || serviceName.equals(RecoveryGrpc.SERVICE_NAME)
                    ? null
                    : "Node %d has not joined the cluster yet"
                            .formatted(clusterId.isEmpty() ? identity.nodeId() : caller.getNodeId());
        }
        return logRefusal(
                "Node %d of cluster id %s refuses node %d of cluster id %s. The data_dir of one of them is from another cluster of the same name"
                        .formatted(identity.nodeId(), clusterId, caller.getNodeId(), caller.getClusterId()));
    }

    /** A node without a view needs only some common version. */
    private boolean isCompatible(NodeIdentity caller) {
        int minVersion = Math.max(caller.getMinVersion(), identity.versions().min());
        int maxVersion = Math.min(caller.getMaxVersion(), identity.versions().max());
        VersionRange common = new VersionRange(minVersion, maxVersion);
        return minVersion <= maxVersion
                && IntStream.of(
                                caller.getActiveVersion(),
                                identity.activeVersion().getAsInt())
                        .allMatch(version -> version == 0 || common.contains(version));
    }

    private String logRefusal(String refusal) {
        if (loggedRefusals.putIfAbsent(refusal, true) == null) {
            LOG.warn("{}", refusal);
        }
        return refusal;
    }

    private static String formatTarget(String clusterName, int nodeId) {
        return "node " + nodeId + " of cluster " + clusterName;
    }

    static boolean isNodeSession(@Nullable SSLSession session) {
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
