package com.dellwyn.skyline.server.control.view;

import com.dellwyn.skyline.server.cluster.AtomicFiles;
import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.control.plan.Planner;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.GroupPlacement;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.proto.StoredState;
import com.dellwyn.skyline.server.runtime.VersionRange;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's latest view, with a copy on disk from which the node restarts while the control group has no quorum. */
public final class ViewStore implements Supplier<ClusterView> {
    static final String FILE_NAME = "cluster-state.gz";

    private static final Logger LOG = LoggerFactory.getLogger(ViewStore.class);

    /** A {@link StoredState} in gzip, whose checksum detects corruption. */
    private final Path file;

    private final int nodeId;
    private final VersionRange versions;
    private final int configuredPartitionCount;
    private final ClusterBinding binding;
    private final Map<Integer, String> addressHints = new ConcurrentHashMap<>();

    /** By node, the addresses that it has left according to the views of this process. */
    private final Set<Map.Entry<Integer, String>> formerAddresses = ConcurrentHashMap.newKeySet();

    /** See {@link StoredState#getUnconfirmedGroupIdsList}. */
    private final Set<Integer> unconfirmedGroupIds = new ConcurrentSkipListSet<>();

    /** The value of {@link #unconfirmedGroupIds} at the last attempt to write the file. */
    private volatile Set<Integer> savedGroupIds = Set.of();

    private volatile boolean isViewConfirmed;
    private volatile StateView view;
    private volatile List<Integer> acceptedFounderIds = List.of();

    /** See {@link StoredState#getTakenOverMembersList}. */
    private volatile List<Member> takenOverMembers;

    private volatile boolean isCurrent;

    /** The partition count of the first view that control has confirmed to this process. */
    private volatile int firstPartitionCount = Integer.MAX_VALUE;

    private volatile boolean isSingleNodeConfirmed;
    private volatile Set<Integer> suspendedGroupIds = Set.of();

    public ViewStore(Path dataDirectory, int nodeId, int partitionCount) {
        this(dataDirectory, nodeId, partitionCount, VersionRange.BUILD);
    }

    /** Loads the stored view. Throws {@link ClusterMismatchException} if it does not fit the arguments. {@code partitionCount} is 0 if it is not configured. */
    public ViewStore(Path dataDirectory, int nodeId, int partitionCount, VersionRange versions) {
        this.versions = versions;
        this.file = dataDirectory.resolve(FILE_NAME);
        this.nodeId = nodeId;
        configuredPartitionCount = partitionCount;
        this.view = StateView.createEmpty(Math.max(1, partitionCount));
        Optional<StoredState> stored = readFile();
        if (stored.isPresent() && stored.get().getNodeId() != nodeId) {
            throw new ClusterMismatchException("node_id is %d, but %s belongs to node %d"
                    .formatted(nodeId, dataDirectory, stored.get().getNodeId()));
        }
        takenOverMembers = stored.map(StoredState::getTakenOverMembersList).orElse(List.of());
        stored.map(StoredState::getUnconfirmedGroupIdsList).ifPresent(unconfirmedGroupIds::addAll);
        savedGroupIds = Set.copyOf(unconfirmedGroupIds);
        Optional<ClusterState> state = stored.map(StoredState::getState);
        binding = new ClusterBinding(
                dataDirectory, file, state.map(ClusterState::getClusterId).orElse(""));
        isSingleNodeConfirmed = stored.map(StoredState::getSingleNodeConfirmed).orElse(false);
        if (state.isPresent() && state.get().getVersion() == 0) {
            acceptedFounderIds = stored.orElseThrow().getControlFounderIdsList();
        } else {
            state.ifPresent(this::publishState);
        }
    }

    /** Returns the cluster id of the data directory, or empty until the node first joins a cluster. */
    public String getClusterId() {
        return binding.getClusterId();
    }

    /** Returns the cluster version in which this node runs, or 0 while it has no view. */
    public int getActiveVersion() {
        StateView current = view;
        return current.getVersion() == 0 ? 0 : versions.selectActiveVersion(current.getActiveVersion());
    }

    @Override
    public StateView get() {
        return view;
    }

    public Optional<String> findPeerAddress(int peerId) {
        return view.findMember(peerId)
                .map(member -> takenOverMembers.stream()
                        .filter(moved -> moved.getNodeId() == peerId && moved.getProcessId() == member.getProcessId())
                        .findFirst()
                        .orElse(member)
                        .getPeerAddress())
                .or(() -> Optional.ofNullable(addressHints.get(peerId)));
    }

    /** Returns whether control has moved {@code peerId} away from {@code address} since this process started. */
    boolean hasLeftAddress(int peerId, String address) {
        return formerAddresses.contains(Map.entry(peerId, address));
    }

    /** Returns 0 if the count is left to control. */
    public int getConfiguredPartitionCount() {
        return configuredPartitionCount;
    }

    /** Returns whether {@code groupId} was added after this process started, and is not known to have had a leader. */
    public boolean isNewPartition(int groupId) {
        return groupId >= firstPartitionCount && !Lineage.mayHaveHadLeader(view, groupId);
    }

    public Path getDataDirectory() {
        return Objects.requireNonNull(file.getParent());
    }

    /** Makes {@code address} that of the member {@code peerId}, durably, until control records another process for it. */
    synchronized void storeTakenOverAddress(int peerId, String address) {
        List<Member> members = Stream.concat(
                        takenOverMembers.stream().filter(member -> member.getNodeId() != peerId),
                        view.findMember(peerId).stream()
                                .map(member -> member.toBuilder()
                                        .setPeerAddress(address)
                                        .build()))
                .toList();
        writeFile(createStoredState(unconfirmedGroupIds).clearTakenOverMembers().addAllTakenOverMembers(members));
        takenOverMembers = members;
    }

    /** Replaces the view by that of a recovery, which supersedes every earlier record. Returns after the sync. */
    public synchronized void storeRecoveredState(ClusterState state) {
        checkState(state);
        binding.bindTo(state.getClusterId());
        writeFile(createStoredState(List.of()).setState(state).clearTakenOverMembers());
        unconfirmedGroupIds.clear();
        savedGroupIds = Set.of();
        takenOverMembers = List.of();
        suspendedGroupIds = Set.of();
        publishState(state);
    }

    /** Returns whether a group has suspended this node, and has not confirmed its return as a voter. */
    public boolean isSuspended() {
        return !suspendedGroupIds.isEmpty();
    }

    /** Returns whether a control leader has confirmed the view of this process. That of an old disk may omit its groups. */
    public boolean isViewConfirmed() {
        return isViewConfirmed;
    }

    /** Throws {@link ClusterMismatchException} if the view does not fit {@code partition_count}. */
    public void markViewConfirmed() {
        checkPartitionCount(view.getState());
        firstPartitionCount = Math.min(firstPartitionCount, view.getState().getPartitionsCount());
        isViewConfirmed = true;
    }

    /** Returns a live view. */
    public Set<Integer> getUnconfirmedGroupIds() {
        return Collections.unmodifiableSet(unconfirmedGroupIds);
    }

    /** Returns false while the rejoin of the partition {@code groupId} needs a {@link #saveState}. */
    boolean tryRecordRejoin(int groupId) {
        if (needsNoRecord(groupId)) {
            return true;
        }
        unconfirmedGroupIds.add(groupId);
        return savedGroupIds.contains(groupId);
    }

    public void removeConfirmedRejoins() {
        if (unconfirmedGroupIds.removeIf(this::needsNoRecord)) {
            saveState();
        }
    }

    private boolean needsNoRecord(int groupId) {
        return (isViewConfirmed && Lineage.isConfirmedInLastLeadership(view.getState(), groupId))
                || !StateView.getHostNodeIds(view.getPlacement(groupId)).contains(nodeId);
    }

    /** Returns the founders that this node has accepted from {@code init}, unless it has had a view at a start since. */
    public List<Integer> getAcceptedFounderIds() {
        return acceptedFounderIds;
    }

    /** Makes an empty node a founder of {@code clusterId}, durably. Returns false if the node has a cluster id. */
    public synchronized boolean tryAcceptCluster(String clusterId, List<Integer> founderIds) {
        if (!getClusterId().isEmpty()) {
            return false;
        }
        // One atomic write has both, and a restart completes the binding from it.
        writeFile(StoredState.newBuilder()
                .setState(ClusterState.newBuilder().setClusterId(clusterId))
                .addAllControlFounderIds(founderIds));
        binding.bindTo(clusterId);
        acceptedFounderIds = founderIds;
        return true;
    }

    /** See {@link SingleNodeGuard}. */
    public boolean needsSingleNodeConfirmation() {
        StateView current = view;
        return current.getNodeCount() == 1 && !current.getState().getSingleNode() && !isSingleNodeConfirmed;
    }

    /** Returns after the sync. */
    synchronized void setSingleNodeConfirmed(boolean isConfirmed) {
        writeFile(createStoredState(unconfirmedGroupIds).setSingleNodeConfirmed(isConfirmed));
        isSingleNodeConfirmed = isConfirmed;
    }

    /**
     * Returns the nodes that a group's only voter must hear from at a start, because its disk may be from before the group
     * grew. Those are the {@code seedIds}, or the members if it has the only copy of a partition and no other seed.
     * A member that a recovery has lost, and that has been drained, does not count.
     */
    public List<Integer> listWitnessIds(List<Integer> seedIds) {
        ClusterState state = view.getState();
        boolean needsMembers = seedIds.equals(List.of(nodeId))
                && state.getPartitionsList().stream()
                        .anyMatch(group -> StateView.getVoterNodeIds(group).equals(seedIds));
        return needsMembers || state.getMembersCount() == 1
                ? state.getMembersList().stream()
                        .filter(member -> !isLostAndDrained(member, state))
                        .map(Member::getNodeId)
                        .toList()
                : seedIds;
    }

    private static boolean isLostAndDrained(Member member, ClusterState state) {
        return member.getDraining()
                && state.getGeneration().getLostNodeIdsList().contains(member.getNodeId())
                && Stream.concat(Stream.of(state.getControlGroup()), state.getPartitionsList().stream())
                        .noneMatch(group -> StateView.getHostNodeIds(group).contains(member.getNodeId()));
    }

    /** Records the address of a node that the view may not list. */
    public void addAddressHint(int peerId, String address) {
        addressHints.put(peerId, address);
    }

    /** Binds the data directory to {@code clusterId}. Returns false if it is bound to another id. */
    public synchronized boolean tryBindCluster(String clusterId) {
        if (getClusterId().isEmpty()) {
            binding.bindTo(clusterId);
        }
        return getClusterId().equals(clusterId);
    }

    /** Returns why a node that is configured with {@code partitionCount} cannot follow {@code state}, or empty. */
    public static Optional<String> findPartitionMismatch(int partitionCount, ClusterState state) {
        return partitionCount == 0
                        || partitionCount == state.getPartitionsCount()
                        || state.getEarlierPartitionCountsList().contains(partitionCount)
                ? Optional.empty()
                : Optional.of("partition_count is %d, but the cluster was created with %d"
                        .formatted(partitionCount, StateView.getDirectoryCount(state)));
    }

    private void checkState(ClusterState state) {
        if (state.getActiveVersion() > versions.max()) {
            throw new ClusterMismatchException(
                    "The upgrade to cluster version %d is finalized, but this release supports only %s. Run the later release"
                            .formatted(state.getActiveVersion(), versions));
        }
        if (state.getFormatVersion() != Planner.FORMAT_VERSION) {
            throw new ClusterMismatchException(
                    "The cluster state has format version %d, but this program reads version %d"
                            .formatted(state.getFormatVersion(), Planner.FORMAT_VERSION));
        }
        // A view that control has not confirmed may be from before partitions were added.
        if (state.getMembersCount() == 1 || configuredPartitionCount < state.getPartitionsCount()) {
            checkPartitionCount(state);
        }
    }

    private void checkPartitionCount(ClusterState state) {
        findPartitionMismatch(configuredPartitionCount, state).ifPresent(reason -> {
            throw new ClusterMismatchException(reason);
        });
    }

    public boolean isCurrent() {
        return isCurrent;
    }

    /** Records whether control has confirmed the view within the last few reports. */
    public void setCurrent(boolean isCurrent) {
        this.isCurrent = isCurrent;
    }

    public void publishState(ClusterState state) {
        checkState(state);
        binding.bindTo(state.getClusterId());
        for (Member member : state.getMembersList()) {
            view.findMember(member.getNodeId())
                    .filter(known -> !known.getPeerAddress().equals(member.getPeerAddress()))
                    .ifPresent(known -> formerAddresses.add(Map.entry(known.getNodeId(), known.getPeerAddress())));
        }
        view = new StateView(state, () -> isCurrent);
        // A node that was suspended does not find its removal in its own log.
        suspendedGroupIds = Stream.concat(Stream.of(state.getControlGroup()), state.getPartitionsList().stream())
                .filter(group -> group.getSuspendedNodeIdsList().contains(nodeId)
                        || (suspendedGroupIds.contains(group.getGroupId())
                                && group.getMovingSinceVersion() != 0
                                && group.getTargetNodeIdsList().contains(nodeId)))
                .map(GroupPlacement::getGroupId)
                .collect(Collectors.toSet());
    }

    /** A failure is only logged, because an old copy is as safe as an old view. */
    public synchronized void saveState() {
        List<Integer> groupIds = List.copyOf(unconfirmedGroupIds);
        try {
            writeFile(createStoredState(groupIds));
        } catch (UncheckedIOException e) {
            LOG.warn("{}", e.getMessage());
        }
        savedGroupIds = Set.copyOf(groupIds);
    }

    private StoredState.Builder createStoredState(Collection<Integer> groupIds) {
        return StoredState.newBuilder()
                .setState(view.getState())
                .addAllTakenOverMembers(takenOverMembers)
                .addAllUnconfirmedGroupIds(groupIds)
                .setSingleNodeConfirmed(isSingleNodeConfirmed);
    }

    private void writeFile(StoredState.Builder stored) {
        try {
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            try (OutputStream output = new GZIPOutputStream(bytes)) {
                stored.setNodeId(nodeId).build().writeTo(output);
            }
            AtomicFiles.replaceContent(file, bytes.toByteArray());
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot write %s: %s".formatted(file, e), e);
        }
    }

    private Optional<StoredState> readFile() {
        if (!Files.exists(file)) {
            return Optional.empty();
        }
        try (InputStream input = new GZIPInputStream(new ByteArrayInputStream(Files.readAllBytes(file)))) {
            return Optional.of(StoredState.parseFrom(input.readAllBytes()));
        } catch (IOException e) {
            LOG.warn("{} is unreadable, so the state is fetched from another node: {}", file, e.toString());
            return Optional.empty();
        }
    }
}
