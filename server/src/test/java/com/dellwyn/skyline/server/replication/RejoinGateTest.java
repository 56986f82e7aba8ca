package com.dellwyn.skyline.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.proto.RaftPosition;
import java.util.List;
import org.junit.jupiter.api.Test;

class RejoinGateTest {
    private static final List<Integer> VOTERS = List.of(1, 2, 3);

    private static final long COMMIT_INDEX = 22;

    private final RejoinGate gate = new RejoinGate(1);

    @Test
    void votesOnlyAboveReportedTermsAndLogs() {
        addReport(1, 2, Positions.of(2, 10), VOTERS);
        addReport(2, 4, Positions.of(4, 30), VOTERS);
        assertThat(gate.tryUnfence()).isFalse();
        assertThat(gate.mayVoteFor(9, Positions.of(8, 99))).isFalse();

        addReport(3, 5, Positions.of(3, 50), VOTERS);
        assertThat(gate.tryUnfence()).isTrue();
        assertThat(gate.getTermFloor()).isEqualTo(5);
        assertThat(gate.mayVoteFor(5, Positions.of(4, 30)))
                .as("it may have voted in term 5")
                .isFalse();
        assertThat(gate.mayVoteFor(6, Positions.of(3, 50))).isFalse();
        assertThat(gate.mayVoteFor(6, Positions.of(4, 29))).isFalse();
        assertThat(gate.mayVoteFor(6, Positions.of(4, 30))).isTrue();
        assertThat(gate.tryFinishCatchUp(Positions.of(4, 29))).isFalse();
        assertThat(gate.tryFinishCatchUp(Positions.of(4, 30))).isTrue();
    }

    @Test
    void waitsForVotersOfLatestCommittedMembership() {
        addReport(1, 1, Positions.of(1, 10), VOTERS);
        addMemberReport(2, Positions.of(2, 30), List.of(1, 2, 4), 20, 0);
        assertThat(gate.findBlockingReason()).contains("[4]");

        addMemberReport(4, Positions.of(2, 30), List.of(1, 2, 4), 20, 0);
        addMemberReport(5, Positions.of(2, 35), List.of(1, 2, 4), 20, 0);
        assertThat(gate.tryUnfence()).isTrue();
        assertThat(gate.mayVoteFor(3, Positions.of(2, 30)))
                .as("a learner's log is no floor")
                .isTrue();
    }

    @Test
    void uncommittedEntriesOfReportingLeaderDoNotRaiseLogFloor() {
        addReport(1, 2, Positions.of(2, 10), VOTERS);
        addReport(2, 2, Positions.of(2, 25), VOTERS);
        addMemberReport(3, Positions.of(2, 30), VOTERS, 0, 2);
        assertThat(gate.tryUnfence()).isTrue();
        assertThat(gate.mayVoteFor(3, Positions.of(2, COMMIT_INDEX))).isTrue();
        assertThat(gate.mayVoteFor(3, Positions.of(2, COMMIT_INDEX - 1))).isFalse();
    }

    @Test
    void nonVoterNeedsLeaderAndMajority() {
        List<Integer> voters = List.of(2, 3, 4);
        addReport(1, 0, Positions.ZERO, voters);
        addReport(2, 2, Positions.of(2, 30), voters);
        addReport(3, 2, Positions.of(2, 30), voters);
        assertThat(gate.getAwaitedNodeIds()).containsExactly(4);

        addMemberReport(3, Positions.of(2, 30), voters, 0, 2);
        assertThat(gate.tryUnfence()).isTrue();
    }

    @Test
    void soleVoterWaitsForSeedsAndTheirPlacements() {
        gate.setSeedNodeIds(List.of(1, 2));
        addReport(1, 1, Positions.of(1, 10), List.of(1));
        gate.addPlacement(1, List.of(1));
        assertThat(gate.getAwaitedNodeIds()).containsExactly(2);

        gate.addPlacement(2, List.of(1, 4, 5));
        assertThat(gate.getAwaitedNodeIds()).containsExactly(4, 5);

        gate.addPlacement(2, List.of(1));
        assertThat(gate.tryUnfence()).isTrue();
    }

    @Test
    void majorityOfEmptyDisksWaitsForOperator() {
        addFencedReport(1, Positions.of(1, 10), VOTERS, 0);
        addFencedReport(2, Positions.ZERO, VOTERS, 0);
        addFencedReport(3, Positions.ZERO, VOTERS, 0);
        assertThat(gate.tryUnfence()).isFalse();
        assertThat(gate.getDamagedMajority()).containsExactly(2, 3);

        int recoveryTerm = Incarnations.computeNextFirstTerm(1);
        addFencedReport(1, Positions.of(recoveryTerm + 1, 13), VOTERS, 12);
        assertThat(gate.tryUnfence()).as("a loss after an earlier recovery").isFalse();

        addFencedReport(1, Positions.of(recoveryTerm, 12), VOTERS, 12);
        assertThat(gate.tryUnfence()).isTrue();
        assertThat(gate.mayVoteFor(recoveryTerm + 1, Positions.of(1, 99))).isFalse();
    }

    @Test
    void emptyDisksFoundOnlyAGroupThatHasNotExisted() {
        VOTERS.forEach(nodeId -> addFencedReport(nodeId, Positions.ZERO, VOTERS, 0));
        gate.setExisted(true);
        assertThat(gate.tryUnfence()).isFalse();

        gate.setExisted(false);
        assertThat(gate.tryUnfence()).isTrue();
        assertThat(gate.getTermFloor()).isZero();
    }

    @Test
    void ignoresFencedReplicaThatNoVoterKnows() {
        addFencedReport(1, Positions.of(2, 10), VOTERS, 0);
        addFencedReport(4, Positions.of(5, 30), List.of(1, 2, 4), 20);
        addFencedReport(2, Positions.of(2, 10), VOTERS, 0);
        addFencedReport(3, Positions.of(2, 10), VOTERS, 0);

        assertThat(gate.tryUnfence()).isTrue();
        assertThat(gate.tryFinishCatchUp(Positions.of(2, 10))).isTrue();
    }

    @Test
    void replicaOfAbandonedHistoryStaysFenced() {
        addFencedReport(1, Positions.of(5, 30), List.of(1, 2, 5), 20);
        addFencedReport(5, Positions.of(5, 30), List.of(1, 2, 5), 20);
        List<Integer> restoredIds = List.of(2, 3, 4);
        for (int nodeId : restoredIds) {
            addFencedReport(nodeId, Positions.of(2, 10), restoredIds, 0);
            assertThat(gate.tryUnfence()).isFalse();
        }

        gate.getHistory().trustFencedReplicas();

        assertThat(gate.findBlockingReason()).contains("abandoned");
    }

    @Test
    void twoAbandonedReplicasDoNotOverruleARunningVoterWhosePeersTheyCannotReach() {
        addFencedReport(1, Positions.of(5, 30), List.of(1, 2, 5), 20);
        addFencedReport(5, Positions.of(5, 30), List.of(1, 2, 5), 20);
        addReport(2, 2, Positions.of(2, 10), List.of(2, 3, 4));
        gate.getHistory().trustFencedReplicas();

        assertThat(gate.getAwaitedNodeIds()).containsExactly(3, 4);
    }

    @Test
    void twoAbandonedReplicasDoNotOverruleARestoredVoterWhosePeersAreDown() {
        addFencedReport(1, Positions.of(5, 30), List.of(1, 2, 5), 20);
        addFencedReport(5, Positions.of(5, 30), List.of(1, 2, 5), 20);
        addFencedReport(2, Positions.of(2, 10), List.of(2, 3, 4), 0);
        gate.getHistory().trustFencedReplicas();

        assertThat(gate.tryUnfence()).isFalse();
        assertThat(gate.getAwaitedNodeIds()).containsExactly(3, 4);
    }

    @Test
    void restoredLeaderDoesNotAdmitAnAbandonedReplicaAsANonVoter() {
        List<Integer> restoredIds = List.of(2, 3, 4);
        addFencedReport(1, Positions.of(5, 30), List.of(1, 2, 5), 20);
        addMemberReport(2, Positions.of(2, 10), restoredIds, 0, 0);
        addMemberReport(3, Positions.of(2, 10), restoredIds, 0, 2);

        assertThat(gate.tryUnfence()).isFalse();
    }

    @Test
    void fencedEarlierVoterConfirmsTheReplicaWhileItsPeerIsGone() {
        addFencedReport(1, Positions.of(5, 30), VOTERS, 20);
        addFencedReport(2, Positions.of(2, 10), List.of(2, 3, 4), 0);
        addFencedReport(3, Positions.of(5, 30), VOTERS, 20);
        gate.getHistory().trustFencedReplicas();

        assertThat(gate.tryUnfence()).isTrue();
    }

    @Test
    void oldDisksDoNotReviveAGroupThatAVotersViewShowsElsewhere() {
        VOTERS.forEach(nodeId -> addFencedReport(nodeId, Positions.of(2, 10), VOTERS, 0));
        gate.addPlacement(2, List.of(4, 5, 6));

        assertThat(gate.getAwaitedNodeIds()).containsExactly(4, 5, 6);
    }

    @Test
    void earlierVoterThatKnowsTheReplicaConfirmsItsHistory() {
        addFencedReport(1, Positions.of(5, 30), VOTERS, 20);
        addFencedReport(2, Positions.of(2, 10), List.of(2, 3, 4), 0);
        addFencedReport(3, Positions.of(2, 10), List.of(2, 3, 4), 0);
        assertThat(gate.getAwaitedNodeIds()).containsExactly(4);

        addFencedReport(4, Positions.of(5, 19), List.of(1, 2, 3, 4), 18);
        assertThat(gate.tryUnfence()).isTrue();
    }

    /** A replica with an empty log has an empty disk. */
    private void addFencedReport(int nodeId, RaftPosition last, List<Integer> voters, long membersIndex) {
        boolean isBlank = last.getIndex() == 0;
        KnownVoters members = KnownVoters.of(membersIndex, voters, voters);
        gate.addReport(
                nodeId,
                new RejoinGate.Report(last.getTerm(), last, 0, voters, false, members, 0, isBlank, isBlank, true));
    }

    private void addMemberReport(int nodeId, RaftPosition last, List<Integer> voters, long membersIndex, int ledTerm) {
        gate.addReport(
                nodeId,
                new RejoinGate.Report(
                        last.getTerm(),
                        last,
                        COMMIT_INDEX,
                        voters,
                        false,
                        KnownVoters.of(membersIndex, voters, voters),
                        ledTerm,
                        false,
                        false,
                        false));
    }

    private void addReport(int nodeId, int term, RaftPosition last, List<Integer> voters) {
        gate.addReport(nodeId, new RejoinGate.Report(term, last, 0, voters, false));
    }
}
