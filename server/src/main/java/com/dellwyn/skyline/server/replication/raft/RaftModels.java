package com.dellwyn.skyline.server.replication.raft;

import static java.util.Objects.requireNonNull;

import com.dellwyn.skyline.server.proto.RaftMembers;
import com.dellwyn.skyline.server.proto.RaftSnapshotHeader;
import com.dellwyn.skyline.server.replication.log.GroupState;
import com.dellwyn.skyline.server.replication.log.Payload;
import com.google.protobuf.InvalidProtocolBufferException;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.persistence.RestoredRaftState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/** Converts between stored forms and MicroRaft's model objects. */
final class RaftModels {
    static final RaftModelFactory FACTORY = new DefaultRaftModelFactory();

    /**
     * MicroRaft terminates a replica that applies its own removal, even one in the past of a node that has joined
     * again. Membership entries therefore carry only the new members, and name this node as their subject.
     */
    private static final int NO_NODE_ID = Integer.MIN_VALUE;

    private RaftModels() {}

    static Payload toPayload(Object operation) {
        if (operation instanceof UpdateRaftGroupMembersOp update) {
            return new Payload(
                    Payload.Kind.MEMBERS,
                    toMembers(update.getMembers(), update.getVotingMembers()).toByteArray());
        }
        return (Payload) operation;
    }

    static LogEntry toLogEntry(long index, int term, Payload payload) {
        Object operation = payload.kind == Payload.Kind.MEMBERS ? toOperation(parseMembers(payload)) : payload;
        return FACTORY.createLogEntryBuilder()
                .setIndex(index)
                .setTerm(term)
                .setOperation(operation)
                .build();
    }

    static UpdateRaftGroupMembersOp toOperation(RaftMembers members) {
        RaftGroupMembersView view = toView(members, 0);
        return FACTORY.createUpdateRaftGroupMembersOpBuilder()
                .setMembers(view.getMembers())
                .setVotingMembers(view.getVotingMembers())
                .setEndpoint(new NodeEndpoint(NO_NODE_ID))
                .setMode(MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER)
                .build();
    }

    static RaftMembers toMembers(Collection<RaftEndpoint> members, Collection<RaftEndpoint> voters) {
        List<RaftEndpoint> learners =
                members.stream().filter(member -> !voters.contains(member)).toList();
        return RaftMembers.newBuilder()
                .addAllVoterNodeIds(NodeEndpoint.toNodeIds(voters))
                .addAllLearnerNodeIds(NodeEndpoint.toNodeIds(learners))
                .build();
    }

    static RaftGroupMembersView toView(RaftMembers members, long logIndex) {
        List<RaftEndpoint> voters = new ArrayList<>(NodeEndpoint.fromNodeIds(members.getVoterNodeIdsList()));
        if (voters.size() > 2 && voters.size() % 2 == 0) {
            voters.add(NodeEndpoint.PADDING_VOTER);
        }
        List<RaftEndpoint> all = new ArrayList<>(voters);
        all.addAll(NodeEndpoint.fromNodeIds(members.getLearnerNodeIdsList()));
        return FACTORY.createRaftGroupMembersViewBuilder()
                .setLogIndex(logIndex)
                .setMembers(all)
                .setVotingMembers(voters)
                .build();
    }

    /** Returns an initial membership of two voters that do not exist. */
    static RaftGroupMembersView createForeignView() {
        return toView(
                RaftMembers.newBuilder()
                        .addVoterNodeIds(NO_NODE_ID)
                        .addVoterNodeIds(NO_NODE_ID + 1)
                        .build(),
                0);
    }

    /** Returns a snapshot entry without data, which MicroRaft would keep on the heap. */
    static SnapshotEntry toSnapshotEntry(RaftSnapshotHeader header) {
        return FACTORY.createSnapshotEntryBuilder()
                .setIndex(header.getPosition().getIndex())
                .setTerm(header.getPosition().getTerm())
                .setGroupMembersView(toView(header.getMembers(), header.getMembersIndex()))
                .setSnapshotChunks(List.of())
                .build();
    }

    /**
     * MicroRaft fails to restore a snapshot in which the local member's right to vote differs from the initial one. So
     * the snapshot's members stand in as initial members, and {@link RaftGroup#mayCampaign} keeps non-voters from
     * campaigning.
     */
    static RestoredRaftState toRestoredState(
            int nodeId, List<Integer> initialNodeIds, GroupState state, Optional<RaftSnapshotHeader> snapshot) {
        RaftMembers members = snapshot.map(RaftSnapshotHeader::getMembers)
                .orElseGet(() -> RaftMembers.newBuilder()
                        .addAllVoterNodeIds(initialNodeIds)
                        .build());
        return new RestoredRaftState(
                FACTORY.createRaftEndpointPersistentStateBuilder()
                        .setLocalEndpoint(new NodeEndpoint(nodeId))
                        .setVoting(true)
                        .build(),
                toView(members, 0),
                FACTORY.createRaftTermPersistentStateBuilder()
                        .setTerm(state.term)
                        .setVotedFor(
                                state.votedNodeId == GroupState.NO_VOTE ? null : new NodeEndpoint(state.votedNodeId))
                        .build(),
                snapshot.map(RaftModels::toSnapshotEntry).orElse(null),
                state.getEntries().stream()
                        .map(entry -> toLogEntry(entry.index(), entry.term(), entry.payload()))
                        .toList());
    }

    private static RaftMembers parseMembers(Payload payload) {
        try {
            return RaftMembers.parseFrom(requireNonNull(payload.cachedBytes));
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException("invalid membership entry", e);
        }
    }
}
