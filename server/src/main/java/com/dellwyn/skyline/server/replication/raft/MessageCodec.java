package com.dellwyn.skyline.server.replication.raft;

import com.dellwyn.skyline.server.proto.RaftEnvelope;
import com.dellwyn.skyline.server.proto.RaftPosition;
import com.dellwyn.skyline.server.replication.Positions;
import com.dellwyn.skyline.server.replication.log.Payload;
import com.dellwyn.skyline.server.replication.log.WriteAheadLog;
import com.google.protobuf.UnsafeByteOperations;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.TriggerLeaderElectionRequest;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Converts MicroRaft's messages to and from their wire form. Append results are left to {@link ReplicaLink}. */
final class MessageCodec {
    /** An append is cut after the entry that passes this size. */
    private static final int MAX_APPEND_BYTES = 512 << 10;

    private MessageCodec() {}

    static RaftEnvelope.Builder encodeElectionMessage(RaftMessage message) {
        RaftEnvelope.Builder envelope = RaftEnvelope.newBuilder().setTerm(message.getTerm());
        return switch (message) {
            case PreVoteRequest request ->
                envelope.setVoteRequest(RaftEnvelope.VoteRequest.newBuilder()
                        .setPreVote(true)
                        .setLast(Positions.of(request.getLastLogTerm(), request.getLastLogIndex())));
            case VoteRequest request ->
                envelope.setVoteRequest(RaftEnvelope.VoteRequest.newBuilder()
                        .setSticky(request.isSticky())
                        .setLast(Positions.of(request.getLastLogTerm(), request.getLastLogIndex())));
            case PreVoteResponse response ->
                envelope.setVoteResult(
                        RaftEnvelope.VoteResult.newBuilder().setPreVote(true).setGranted(response.isGranted()));
            case VoteResponse response ->
                envelope.setVoteResult(RaftEnvelope.VoteResult.newBuilder().setGranted(response.isGranted()));
            case TriggerLeaderElectionRequest request ->
                envelope.setElectionTrigger(Positions.of(request.getLastLogTerm(), request.getLastLogIndex()));
            default -> throw new IllegalArgumentException("not an election message: " + message);
        };
    }

    static RaftEnvelope.Append.Builder encodeAppend(
            AppendEntriesRequest request, List<LogEntry> entries, WriteAheadLog log) throws IOException {
        RaftEnvelope.Append.Builder append = RaftEnvelope.Append.newBuilder()
                .setPrevious(Positions.of(request.getPreviousLogTerm(), request.getPreviousLogIndex()))
                .setCommitIndex(request.getCommitIndex())
                .setQuerySequence(request.getQuerySequenceNumber())
                .setFlowSequence(request.getFlowControlSequenceNumber());
        long sizeBytes = 0;
        for (int i = 0; i < entries.size() && sizeBytes < MAX_APPEND_BYTES; i++) {
            Payload payload = RaftModels.toPayload(entries.get(i).getOperation());
            append.addEntries(RaftEnvelope.Entry.newBuilder()
                    .setTerm(entries.get(i).getTerm())
                    .setKind(payload.kind.code)
                    .setPayload(UnsafeByteOperations.unsafeWrap(log.readPayload(payload))));
            sizeBytes += payload.length;
        }
        return append;
    }

    static RaftMessage decodeMessage(int senderNodeId, RaftEnvelope envelope) {
        RaftModelFactory factory = RaftModels.FACTORY;
        Integer groupId = envelope.getGroupId();
        RaftEndpoint sender = new NodeEndpoint(senderNodeId);
        int term = envelope.getTerm();
        return switch (envelope.getBodyCase()) {
            case APPEND ->
                decodeAppend(envelope.getAppend())
                        .setGroupId(groupId)
                        .setSender(sender)
                        .setTerm(term)
                        .build();
            case APPEND_RESULT -> decodeAppendResult(groupId, sender, term, envelope.getAppendResult());
            case VOTE_REQUEST -> decodeVoteRequest(groupId, sender, term, envelope.getVoteRequest());
            case VOTE_RESULT -> decodeVoteResult(groupId, sender, term, envelope.getVoteResult());
            case ELECTION_TRIGGER ->
                factory.createTriggerLeaderElectionRequestBuilder()
                        .setGroupId(groupId)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogTerm(envelope.getElectionTrigger().getTerm())
                        .setLastLogIndex(envelope.getElectionTrigger().getIndex())
                        .build();
            default -> throw new IllegalArgumentException("not a Raft message: " + envelope.getBodyCase());
        };
    }

    private static AppendEntriesRequest.AppendEntriesRequestBuilder decodeAppend(RaftEnvelope.Append append) {
        List<LogEntry> entries = new ArrayList<>(append.getEntriesCount());
        long index = append.getPrevious().getIndex();
        for (RaftEnvelope.Entry entry : append.getEntriesList()) {
            Payload payload = new Payload(
                    Payload.Kind.fromCode(entry.getKind()), entry.getPayload().toByteArray());
            entries.add(RaftModels.toLogEntry(++index, entry.getTerm(), payload));
        }
        return RaftModels.FACTORY
                .createAppendEntriesRequestBuilder()
                .setPreviousLogTerm(append.getPrevious().getTerm())
                .setPreviousLogIndex(append.getPrevious().getIndex())
                .setCommitIndex(append.getCommitIndex())
                .setLogEntries(entries)
                .setQuerySequenceNumber(append.getQuerySequence())
                .setFlowControlSequenceNumber(append.getFlowSequence());
    }

    /** A rejection names no expected index, which keeps MicroRaft from stepping back one entry per round trip. */
    private static RaftMessage decodeAppendResult(
            Integer groupId, RaftEndpoint sender, int term, RaftEnvelope.AppendResult result) {
        if (result.hasMatchIndex()) {
            return RaftModels.FACTORY
                    .createAppendEntriesSuccessResponseBuilder()
                    .setGroupId(groupId)
                    .setSender(sender)
                    .setTerm(term)
                    .setLastLogIndex(result.getMatchIndex())
                    .setQuerySequenceNumber(result.getQuerySequence())
                    .setFlowControlSequenceNumber(result.getFlowSequence())
                    .build();
        }
        return RaftModels.FACTORY
                .createAppendEntriesFailureResponseBuilder()
                .setGroupId(groupId)
                .setSender(sender)
                .setTerm(term)
                .setQuerySequenceNumber(result.getQuerySequence())
                .setFlowControlSequenceNumber(result.getFlowSequence())
                .build();
    }

    private static RaftMessage decodeVoteRequest(
            Integer groupId, RaftEndpoint sender, int term, RaftEnvelope.VoteRequest request) {
        RaftPosition last = request.getLast();
        if (request.getPreVote()) {
            return RaftModels.FACTORY
                    .createPreVoteRequestBuilder()
                    .setGroupId(groupId)
                    .setSender(sender)
                    .setTerm(term)
                    .setLastLogTerm(last.getTerm())
                    .setLastLogIndex(last.getIndex())
                    .build();
        }
        return RaftModels.FACTORY
                .createVoteRequestBuilder()
                .setSticky(request.getSticky())
                .setGroupId(groupId)
                .setSender(sender)
                .setTerm(term)
                .setLastLogTerm(last.getTerm())
                .setLastLogIndex(last.getIndex())
                .build();
    }

    private static RaftMessage decodeVoteResult(
            Integer groupId, RaftEndpoint sender, int term, RaftEnvelope.VoteResult result) {
        if (result.getPreVote()) {
            return RaftModels.FACTORY
                    .createPreVoteResponseBuilder()
                    .setGroupId(groupId)
                    .setSender(sender)
                    .setTerm(term)
                    .setGranted(result.getGranted())
                    .build();
        }
        return RaftModels.FACTORY
                .createVoteResponseBuilder()
                .setGroupId(groupId)
                .setSender(sender)
                .setTerm(term)
                .setGranted(result.getGranted())
                .build();
    }
}
