package com.dellwyn.skyline.server.control;

import com.dellwyn.skyline.server.cluster.AtomicFiles;
import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.KnownPeers;
import com.google.protobuf.util.JsonFormat;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The members of this node's cluster, stored beside its configuration. The file outlives an empty, unmounted or restored
 * data directory, so the node then asks those members instead of concluding from {@code seeds} that it has none. One
 * thread only.
 */
final class PeersFile {
    private static final Logger LOG = LoggerFactory.getLogger(PeersFile.class);

    private final ControlOptions options;
    private KnownPeers peers;

    /** Loads the file, and adds its addresses to {@code views}. The file of another cluster name or address is ignored. */
    PeersFile(ControlOptions options, ViewStore views) {
        this.options = options;
        KnownPeers stored = readFile(options.peersFile());
        boolean isOwnFile = stored.getClusterName().equals(options.clusterName())
                && options.member()
                        .getPeerAddress()
                        .equals(stored.getAddressesMap().get(options.getNodeId()));
        peers = isOwnFile ? stored : KnownPeers.getDefaultInstance();
        peers.getAddressesMap().forEach(views::addAddressHint);
    }

    /** Returns the sorted ids of the other members. */
    List<Integer> getPeerIds() {
        return peers.getAddressesMap().keySet().stream()
                .filter(nodeId -> nodeId != options.getNodeId())
                .sorted()
                .toList();
    }

    /** A failure is only logged, because a configuration may be read-only. */
    void saveMembers(ClusterState state) {
        KnownPeers.Builder next = KnownPeers.newBuilder().setClusterName(options.clusterName());
        state.getMembersList().forEach(member -> next.putAddresses(member.getNodeId(), member.getPeerAddress()));
        next.putAddresses(options.getNodeId(), options.member().getPeerAddress());
        if (!options.member().getRolesList().contains(Roles.CONTROL)
                || next.build().equals(peers)) {
            return;
        }
        peers = next.build();
        try {
            AtomicFiles.replaceContent(
                    options.peersFile(), JsonFormat.printer().print(peers).getBytes(StandardCharsets.UTF_8));
        } catch (IOException e) {
            LOG.warn(
                    "Cannot write {}: {}. Without it, founders that all lose their data_dir create a new cluster. Make its directory writable, or set initial_node_count to {}",
                    options.peersFile(),
                    e.toString(),
                    state.getMembersCount());
        }
    }

    private static KnownPeers readFile(Path file) {
        KnownPeers.Builder stored = KnownPeers.newBuilder();
        try {
            JsonFormat.parser().merge(Files.readString(file), stored);
        } catch (NoSuchFileException e) {
            return KnownPeers.getDefaultInstance();
        } catch (IOException e) {
            LOG.warn("{} is unreadable, and is ignored: {}", file, e.toString());
        }
        return stored.build();
    }
}
