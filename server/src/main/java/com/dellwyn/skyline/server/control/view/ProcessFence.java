package com.dellwyn.skyline.server.control.view;

import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.ProcessIdentity;
import com.dellwyn.skyline.server.transport.PeerChannels;
import io.grpc.BindableService;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ClientInterceptors;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerInterceptors;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.MetadataUtils;
import java.util.Optional;

/**
 * Keeps two processes with one node id apart. The cluster state names the process that holds each id. One that has lost
 * the id exits when any node tells it so, and until then the nodes that know refuse its Raft streams. Thread-safe.
 */
public final class ProcessFence {
    private static final Metadata.Key<ProcessIdentity> IDENTITY_KEY =
            Metadata.Key.of("skyline-process-bin", ProtoUtils.metadataMarshaller(ProcessIdentity.getDefaultInstance()));

    private static final Metadata.Key<ClusterState> LINEAGE_KEY =
            Metadata.Key.of("skyline-lineage-bin", ProtoUtils.metadataMarshaller(ClusterState.getDefaultInstance()));

    private final ControlOptions options;
    private final ViewStore views;
    private final long processId;
    private final GenerationFence generations;
    private final RecoveryNotices notices;
    private final NoticeExchange noticeExchange;

    /** {@code processId} must be random for each process. */
    public ProcessFence(ControlOptions options, ViewStore views, long processId) {
        this.options = options;
        this.views = views;
        this.processId = processId;
        generations = new GenerationFence(options.getNodeId(), views);
        notices = new RecoveryNotices(views);
        noticeExchange = new NoticeExchange(notices);
    }

    public RecoveryNotices getRecoveryNotices() {
        return notices;
    }

    /** Returns {@code channels} with the generation in each call, and this process's identity in those of the consensus lane. */
    public PeerChannels addIdentityHeader(PeerChannels channels) {
        ClientInterceptor writer = new ClientInterceptor() {
            @Override
            public <Q, R> ClientCall<Q, R> interceptCall(
                    MethodDescriptor<Q, R> method, CallOptions callOptions, Channel next) {
                Metadata headers = new Metadata();
                headers.put(IDENTITY_KEY, getIdentity());
                headers.put(LINEAGE_KEY, Lineage.extractLeaderships(views.get().getState()));
                return MetadataUtils.newAttachHeadersInterceptor(headers).interceptCall(method, callOptions, next);
            }
        };
        return (nodeId, lane) -> {
            Channel channel = ClientInterceptors.intercept(
                    channels.getChannel(nodeId, lane), generations.createClientInterceptor(nodeId), noticeExchange);
            return lane == PeerChannels.Lane.CONSENSUS ? ClientInterceptors.intercept(channel, writer) : channel;
        };
    }

    /** Returns {@code service} for the callers of this node's generation only. */
    public BindableService restrictToGeneration(BindableService service) {
        return addRecoveryNotices(() -> ServerInterceptors.intercept(service, generations));
    }

    /** Returns {@code service} with a {@link NoticeExchange}. */
    public BindableService addRecoveryNotices(BindableService service) {
        return () -> ServerInterceptors.intercept(service, noticeExchange);
    }

    public ProcessIdentity getIdentity() {
        ProcessIdentity.Builder identity = ProcessIdentity.newBuilder()
                .setNodeId(options.getNodeId())
                .setProcessId(processId)
                .setPeerAddress(options.member().getPeerAddress());
        views.get().findMember(options.getNodeId()).ifPresent(member -> {
            identity.setKnownProcessId(member.getProcessId());
            if (member.getPeerAddress().equals(identity.getPeerAddress())) {
                identity.setAddressSinceVersion(member.getAddressSinceVersion());
            }
        });
        return identity.build();
    }

    /** Returns why this node refuses the Raft stream with {@code headers}, which would end that of the id's holder, or mix two histories. */
    public Optional<String> findStreamRefusal(Metadata headers) {
        ProcessIdentity caller = headers.get(IDENTITY_KEY);
        if (caller == null) {
            return Optional.empty();
        }
        int callerId = caller.getNodeId();
        StateView view = views.get();
        ClusterState callerLineage = headers.get(LINEAGE_KEY);
        if (callerLineage != null
                && view.findMember(callerId).isEmpty()
                && Lineage.findForkVersion(callerLineage, view.getState()).isPresent()) {
            return Optional.of("Node %d is no member, and its view is from another history".formatted(callerId));
        }
        return findSupersededReason(caller, view.getState())
                .or(() -> view.findMember(callerId)
                        .flatMap(_ -> views.findPeerAddress(callerId))
                        .filter(address -> !address.equals(caller.getPeerAddress())
                                && options.findPeerAddress(callerId, views).equals(Optional.of(address)))
                        .map(address -> "node_id %d is in use at %s".formatted(callerId, address)));
    }

    /** Returns the message with which {@code process} must exit, if it has lost its node id according to {@code state}. */
    public static Optional<String> findSupersededReason(ProcessIdentity process, ClusterState state) {
        return StateView.findMember(state, process.getNodeId()).flatMap(holder -> {
            if (process.hasAddressSinceVersion()
                    && holder.getAddressSinceVersion() > process.getAddressSinceVersion()
                    && !holder.getPeerAddress().equals(process.getPeerAddress())) {
                return Optional.of(
                        "node_id %d has been taken over by the node at %s. To return it to this data_dir, stop that node, delete the file %s in data_dir, and start this node"
                                .formatted(holder.getNodeId(), holder.getPeerAddress(), ViewStore.FILE_NAME));
            }
            return holder.getSupersededProcessIdsList().contains(process.getProcessId())
                    ? Optional.of("node_id %d has been taken over by a later process at %s"
                            .formatted(holder.getNodeId(), holder.getPeerAddress()))
                    : Optional.empty();
        });
    }
}
