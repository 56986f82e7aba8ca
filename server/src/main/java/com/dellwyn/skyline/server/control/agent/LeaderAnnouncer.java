package com.dellwyn.skyline.server.control.agent;

import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.control.view.ControlOptions;
import com.dellwyn.skyline.server.proto.ControlGrpc;
import com.dellwyn.skyline.server.proto.LeaderAnnouncement;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.transport.PeerChannels;
import java.time.Duration;
import java.util.stream.Stream;

/**
 * Tells the seeds and members that do not report where the control leader is. Their disks may be empty or old, and
 * their own seeds may have left the cluster. One thread only.
 */
final class LeaderAnnouncer {
    private static final Duration INTERVAL = Duration.ofSeconds(2);

    private final ControlOptions options;
    private final PeerChannels channels;
    private final NodeRuntime runtime;
    private long nextAnnouncementMs;

    LeaderAnnouncer(ControlOptions options, PeerChannels channels, NodeRuntime runtime) {
        this.options = options;
        this.channels = channels;
        this.runtime = runtime;
        nextAnnouncementMs = runtime.getMonotonicMs();
    }

    /** Must be called only on the control leader. Does not block. */
    void announceIfDue(StateView view) {
        if (view.getNodeCount() <= 1 || runtime.getMonotonicMs() < nextAnnouncementMs) {
            return;
        }
        nextAnnouncementMs = runtime.getMonotonicMs() + INTERVAL.toMillis();
        LeaderAnnouncement announcement = LeaderAnnouncement.newBuilder()
                .setClusterId(view.getClusterId())
                .setGeneration(view.getState().getGeneration())
                .setNodeId(options.getNodeId())
                .setPeerAddress(options.member().getPeerAddress())
                .build();
        Stream.concat(
                        options.seedIds().stream(),
                        view.getState().getMembersList().stream().map(Member::getNodeId))
                .distinct()
                .filter(nodeId -> nodeId != options.getNodeId() && view.isNodeDown(nodeId))
                .forEach(nodeId -> {
                    var unused = ControlGrpc.newFutureStub(channels.getChannel(nodeId, PeerChannels.Lane.REQUESTS))
                            .withDeadline(runtime.createDeadline(INTERVAL))
                            .announceLeader(announcement);
                });
    }
}
