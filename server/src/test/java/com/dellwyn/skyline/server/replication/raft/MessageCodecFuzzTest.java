package com.dellwyn.skyline.server.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.fuzz.Fuzz;
import com.dellwyn.skyline.server.proto.RaftEnvelope;
import com.dellwyn.skyline.server.proto.RaftMembers;
import com.dellwyn.skyline.server.proto.RaftPosition;
import com.dellwyn.skyline.server.replication.Positions;
import com.dellwyn.skyline.server.replication.log.Payload;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.RaftMessage;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class MessageCodecFuzzTest {
    private static final int SENDER_NODE_ID = 3;

    @Test
    void messageDecodesToItsFields() {
        Fuzz.runSeeds(5_000, random -> {
            RaftEnvelope envelope = createEnvelope(random);

            assertThat(encodeMessage(MessageCodec.decodeMessage(SENDER_NODE_ID, envelope)))
                    .isEqualTo(envelope);
        });
    }

    @Test
    void corruptMessageIsRefusedWithACauseOrKeepsItsTermAndEntries() {
        Fuzz.runSeeds(20_000, random -> {
            RaftEnvelope envelope;
            RaftMessage message;
            try {
                envelope = RaftEnvelope.parseFrom(
                        Fuzz.corruptBytes(createEnvelope(random).toByteArray(), random));
                message = MessageCodec.decodeMessage(SENDER_NODE_ID, envelope);
            } catch (InvalidProtocolBufferException | IllegalArgumentException e) {
                assertThat(e.getMessage()).isNotBlank();
                return;
            }

            RaftEnvelope decoded = encodeMessage(message);
            assertThat(decoded.getBodyCase()).isEqualTo(envelope.getBodyCase());
            assertThat(decoded.getTerm()).isEqualTo(envelope.getTerm());
            assertThat(decoded.getAppend().getEntriesCount())
                    .isEqualTo(envelope.getAppend().getEntriesCount());
        });
    }

    private static RaftEnvelope encodeMessage(RaftMessage message) {
        assertThat(NodeEndpoint.getNodeId(message.getSender())).isEqualTo(SENDER_NODE_ID);
        RaftEnvelope.Builder envelope = switch (message) {
            case AppendEntriesRequest request -> RaftEnvelope.newBuilder().setAppend(encodeAppend(request));
            case AppendEntriesSuccessResponse response ->
                RaftEnvelope.newBuilder()
                        .setAppendResult(RaftEnvelope.AppendResult.newBuilder()
                                .setMatchIndex(response.getLastLogIndex())
                                .setQuerySequence(response.getQuerySequenceNumber())
                                .setFlowSequence(response.getFlowControlSequenceNumber()));
            case AppendEntriesFailureResponse response ->
                RaftEnvelope.newBuilder()
                        .setAppendResult(RaftEnvelope.AppendResult.newBuilder()
                                .setQuerySequence(response.getQuerySequenceNumber())
                                .setFlowSequence(response.getFlowControlSequenceNumber()));
            default -> MessageCodec.encodeElectionMessage(message);
        };
        return envelope.setGroupId((Integer) message.getGroupId())
                .setTerm(message.getTerm())
                .build();
    }

    /** Takes the payloads from the heap, where {@link MessageCodec#encodeAppend} needs a log. */
    private static RaftEnvelope.Append.Builder encodeAppend(AppendEntriesRequest request) {
        RaftEnvelope.Append.Builder append = RaftEnvelope.Append.newBuilder()
                .setPrevious(Positions.of(request.getPreviousLogTerm(), request.getPreviousLogIndex()))
                .setCommitIndex(request.getCommitIndex())
                .setQuerySequence(request.getQuerySequenceNumber())
                .setFlowSequence(request.getFlowControlSequenceNumber());
        for (LogEntry entry : request.getLogEntries()) {
            assertThat(entry.getIndex()).isEqualTo(request.getPreviousLogIndex() + append.getEntriesCount() + 1);
            Payload payload = RaftModels.toPayload(entry.getOperation());
            append.addEntriesBuilder()
                    .setTerm(entry.getTerm())
                    .setKind(payload.kind.code)
                    .setPayload(ByteString.copyFrom(payload.cachedBytes));
        }
        return append;
    }

    private static RaftEnvelope createEnvelope(Random random) {
        RaftEnvelope.Builder envelope =
                RaftEnvelope.newBuilder().setGroupId(random.nextInt(-1, 4_096)).setTerm(random.nextInt(1 << 20));
        RaftPosition position = Positions.of(random.nextInt(1 << 20), random.nextLong(1L << 40));
        boolean isPreVote = random.nextBoolean();
        switch (random.nextInt(6)) {
            case 0 ->
                envelope.getVoteRequestBuilder()
                        .setPreVote(isPreVote)
                        .setSticky(!isPreVote && random.nextBoolean())
                        .setLast(position);
            case 1 -> envelope.getVoteResultBuilder().setPreVote(isPreVote).setGranted(random.nextBoolean());
            case 2 -> envelope.setElectionTrigger(position);
            case 3 -> {
                envelope.getAppendResultBuilder()
                        .setQuerySequence(random.nextLong())
                        .setFlowSequence(random.nextLong());
                if (random.nextBoolean()) {
                    envelope.getAppendResultBuilder().setMatchIndex(position.getIndex());
                }
            }
            default -> {
                envelope.getAppendBuilder()
                        .setPrevious(position)
                        .setCommitIndex(random.nextLong(1L << 40))
                        .setQuerySequence(random.nextLong())
                        .setFlowSequence(random.nextLong());
                for (int count = random.nextInt(4); count > 0; count--) {
                    envelope.getAppendBuilder().addEntries(createEntry(random));
                }
            }
        }
        return envelope.build();
    }

    private static RaftEnvelope.Entry.Builder createEntry(Random random) {
        Payload.Kind kind = Payload.Kind.fromCode(random.nextInt(3));
        ByteString payload = kind == Payload.Kind.MEMBERS
                ? RaftMembers.newBuilder()
                        .addVoterNodeIds(random.nextInt(10))
                        .addVoterNodeIds(10)
                        .addLearnerNodeIds(11)
                        .build()
                        .toByteString()
                : ByteString.copyFrom(Fuzz.createBytes(random, 0, 20));
        return RaftEnvelope.Entry.newBuilder()
                .setTerm(random.nextInt(1 << 20))
                .setKind(kind.code)
                .setPayload(payload);
    }
}
