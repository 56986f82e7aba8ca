package com.dellwyn.skyline.bench.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.bench.history.History.Frame;
import com.dellwyn.skyline.bench.history.History.Interval;
import com.dellwyn.skyline.bench.history.History.QueryTrace;
import com.dellwyn.skyline.bench.history.History.Read;
import com.dellwyn.skyline.bench.history.History.Staleness;
import com.dellwyn.skyline.bench.history.History.Write;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/**
 * Plants violations in a correct history of two partitions. Truck A is created in partition 0 at 1 s and moves to
 * partition 1, where its price drops below that of truck B at 5 s. Both trucks have the same fix.
 */
final class HistoryCheckerTest extends HistoryFixture {
    @Test
    void acceptsCorrectHistory() {
        addHealthyInterval(0, 20);
        assertViolations();
    }

    @Test
    void acceptsEitherOutcomeOfUnknownUpdatesAndRetries() {
        addWrite("B", 7, 6, createError("UNAVAILABLE"));
        addWrite("B", 8, 7, createError("DEADLINE_EXCEEDED"));
        addChange(0, 3, "B", 2, 8);
        addWrite("B", 9, 8, createAck(0, 5, false));
        addChange(0, 4, "B", 3, 9);
        assertViolations();
    }

    @Test
    void acceptsUpdatesThatDifferOnlyInTimeUnlessAppliedTooOften() {
        addWrite("B", 7, 6, createError("DEADLINE_EXCEEDED"));
        addChange(0, 3, "B", 2, 7);
        addWrite("B", 7, 7, createAck(0, 5, false));
        addChange(0, 4, "B", 3, 7);
        assertViolations();
        addChange(0, 5, "B", 4, 7);
        assertViolations(Promise.EXACTNESS);
    }

    @Test
    void findsRemovalThatLostToANewerPosition() {
        addWrite(createEmptyUpdate("B", 7).addFixes(FIX), 7, createAck(0, 3, true));
        addChange(0, 3, "B", 2, 2);
        addWrite(createEmptyUpdate("B", 6).setRemove(true), 8, createAck(0, 4, false));
        assertViolations(Promise.DURABILITY);
        addChange(4, "B", 3, null);
        assertViolations();
    }

    @Test
    void requiresAnUnappliedFullUpdateToOutrankAnOlderRemoval() {
        addWrite(createEmptyUpdate("C", 8).addFixes(FIX).setRating(4), 8, createAck(0, 3, true));
        addChange(3, "C", 1, null);
        addWrite(createEmptyUpdate("C", 9).setPricePerMile(5).setHoursLeft(8), 9, createAck(0, 4, true));
        addChange(0, 4, "C", 2, 5);
        addWrite(createUpdate("C", 6, 7).toBuilder(), 10, createAck(0, 5, false));
        addWrite(createEmptyUpdate("C", 6).setRemove(true), 11, createAck(0, 6, false));
        assertViolations();
        addChange(6, "C", 3, null);
        assertViolations(Promise.EXACTNESS);
    }

    @Test
    void findsUnavailableTruckInAnAnswer() {
        addWrite(createEmptyUpdate("A", 6).setAvailable(false), 6, createAck(0, 3, true));
        addChange(3, "A", 3, createTruck("A", 1).toBuilder().setAvailable(false).build());
        addSample(new long[] {3, 1}, createMember("B", 1));
        assertViolations();
        addSample(new long[] {3, 1}, createMember("A", 1));
        assertViolations(Promise.EXACTNESS);
    }

    @Test
    void acceptsExpiryOnlyAfterTheTtl() {
        addChange(3, "A", 3, createTruck("A", 1).toBuilder().setExpired(true).build());
        addSample(new long[] {3, 1}, createMember("B", 1));
        assertViolations(Promise.EXACTNESS);
        // The history's times are in the future of its clock.
        history.positionTtl = Duration.ofSeconds(-6);
        assertViolations();
    }

    @Test
    void findsChangeThatPrecedesItsUpdate() {
        history.writes.add(new Write(createUpdate("B", 7, 6), toNanos(9), toNanos(9.1), createError("UNAVAILABLE")));
        addChange(0, 3, "B", 2, 7);
        addWrite("B", 8, 7, createAck(0, 4, true));
        addChange(0, 4, "B", 3, 8);
        assertViolations(Promise.API_RULES);
    }

    @Test
    void findsAcknowledgedUpdateMissingFromFeed() {
        addWrite("B", 9, 6, createAck(0, 3, true));
        assertViolations(Promise.DURABILITY);
    }

    @Test
    void findsUnappliedAcknowledgementThatNoStateIncludes() {
        addWrite("B", 9, 6, createAck(0, 3, false));
        assertViolations(Promise.DURABILITY);
    }

    @Test
    void findsReadOlderThanAcknowledgement() {
        addRead("A", 5.5, 1, 3);
        assertViolations(Promise.DURABILITY);
    }

    @Test
    void findsReadOlderThanEarlierRead() {
        addWrite("B", 8, 7, createError("UNAVAILABLE"));
        addChange(0, 3, "B", 2, 8);
        addRead("B", 8, 2, 8);
        addRead("B", 9, 1, 2);
        assertViolations(Promise.DURABILITY);
    }

    @Test
    void findsLostTruck() {
        history.reads.add(new Read("B", toNanos(9), toNanos(9.1), null));
        assertViolations(Promise.DURABILITY);
    }

    @Test
    void findsRewrittenFeed() {
        var violations = new Violations();
        Feed feed = readFeeds(violations);
        feed.addPage(0, 0, 0, createPage(feeds.get(0)));
        assertThat(violations.getViolatedPromises()).isEmpty();
        feeds.get(0).removeLast();
        feed.addPage(0, 0, 0, createPage(feeds.get(0)));
        assertThat(violations.getViolatedPromises()).containsExactly(Promise.DURABILITY);
    }

    @Test
    void findsTruckThatCountsTwice() {
        addSample(NEW_CUT, createMember("A", 1), createMember("A", 1));
        assertViolations(Promise.EXACTNESS);
    }

    @Test
    void findsAnswerOfAnotherCut() {
        addSample(OLD_CUT, createMember("A", 1));
        assertViolations(Promise.EXACTNESS);
    }

    @Test
    void findsWrongProbability() {
        addSample(NEW_CUT, createMember("A", 1 - 1e-8));
        assertViolations(Promise.EXACTNESS);
    }

    @Test
    void findsUncommittedCut() {
        addSample(new long[] {2, 99}, createMember("A", 1));
        assertViolations(Promise.EXACTNESS);
    }

    @Test
    void findsUpdateThatNobodySent() {
        addChange(0, 3, "B", 2, 9);
        assertViolations(Promise.EXACTNESS);
    }

    @Test
    void findsUpdateAppliedTwice() {
        addChange(1, 2, "A", 3, 1);
        assertViolations(Promise.EXACTNESS);
    }

    @Test
    void findsTruckMissingFromExport() {
        addExport(createUpdate("B", 2, 1));
        assertViolations(Promise.EXACTNESS);
    }

    @Test
    void findsDecreasingCut() {
        addQuery(createFrame(5.2, NEW_CUT, false), createFrame(5.3, OLD_CUT, true));
        assertViolations(Promise.MONOTONIC_CUTS);
    }

    @Test
    void findsAnswerBelowMinCut() {
        history.queries.add(new QueryTrace("q", false, NEW_CUT, List.of(createFrame(5.2, OLD_CUT, false)), List.of()));
        assertViolations(Promise.MONOTONIC_CUTS);
    }

    @Test
    void findsOldAnswerOnlyWhileHealthy() {
        addQuery(createFrame(2, OLD_CUT, false), createFrame(7.1, NEW_CUT, false));
        addHealthyInterval(0, 6.9);
        assertViolations();
        addHealthyInterval(0, 20);
        assertViolations(Promise.FRESHNESS);
    }

    @Test
    void findsLateAnswerBetweenRejoinAndReadiness() {
        addQuery(createFrame(2, OLD_CUT, false), createFrame(9, NEW_CUT, false));
        addHealthyInterval(11, 20);
        history.rejoinedIntervals.add(new Interval(toNanos(7.5), toNanos(20)));
        assertViolations();
        history.rejoinedIntervals.add(new Interval(toNanos(6), toNanos(20)));
        assertViolations(Promise.REJOIN_FRESHNESS);
        assertThat(new RecoveryTimes(history).findLateAnswers(0)).containsExactly(new Interval(toNanos(7), toNanos(9)));
    }

    @Test
    void findsQueryWithoutFrames() {
        addQuery();
        addHealthyInterval(0, 20);
        assertViolations(Promise.FRESHNESS);
    }

    @Test
    void acceptsOldFrameThatIsStaleOrMayHaveBeenDelayed() {
        addQuery(
                new Frame(toNanos(6.99), toNanos(9), 1, OLD_CUT, false),
                new Frame(toNanos(9), toNanos(9.1), 1, OLD_CUT, true));
        assertViolations();
    }

    @Test
    void findsLateFrameUnlessRecorderStalled() {
        addQuery(createFrame(6.9, OLD_CUT, false), createFrame(7.6, OLD_CUT, false));
        assertViolations(Promise.LATE_FRAME);
        history.recorderStalls.add(new History.Interval(toNanos(7), toNanos(7.5)));
        assertViolations();
    }

    @Test
    void findsLateServerFlagOfFrameThatClientDeliveredAsStale() {
        addQuery(createFrame(6.9, OLD_CUT, false), new Frame(0, toNanos(7.6), 1, OLD_CUT, Staleness.DELAYED));
        assertViolations(Promise.LATE_SERVER_FLAG);
    }

    @Test
    void findsFalseServerFlagOfFrameThatClientDeliveredAsStale() {
        addQuery(new Frame(toNanos(7.01), toNanos(8), 1, OLD_CUT, Staleness.DELAYED));
        assertViolations(Promise.NO_MIXING);
    }

    @Test
    void acceptsGapsBetweenStreams() {
        addListings(List.of(6.0, 7.4, 12.0, 13.0), List.of(1.0, 8.0, 9.0, 14.0));
        assertViolations();
    }

    @Test
    void findsUnlistedQueryUnlessGatewayWasPaused() {
        addListings(List.of(6.0, 7.6), List.of(8.0));
        assertViolations(Promise.LISTING);
        history.gatewayPauses.add(new Interval(toNanos(7), toNanos(7.5)));
        assertViolations();
    }

    @Test
    void findsQueryThatIsUnlistedUntilItsStreamEnds() {
        addListings(List.of(6.0, 9.1), List.of(9.0, 9.5));
        assertViolations(Promise.LISTING);
    }

    @Test
    void findsFalseStaleFlagFromRequestTime() {
        addQuery(new Frame(toNanos(7.01), toNanos(7.02), 1, OLD_CUT, false));
        assertViolations(Promise.NO_MIXING);
    }

    @Test
    void findsFalseStaleFlagFromUpdateInCut() {
        addWrite("B", 8, 7.1, createAck(0, 3, true));
        addChange(0, 3, "B", 2, 8);
        addQuery(createFrame(7.2, new long[] {3, 0}, false));
        assertViolations(Promise.NO_MIXING);
    }

    @Test
    void findsRefusedUpdateThatWasApplied() {
        addWrite("B", 8, 7, createError("RESOURCE_EXHAUSTED"));
        addChange(0, 3, "B", 2, 8);
        assertViolations(Promise.API_RULES);
    }

    @Test
    void findsVersionThatDoesNotRise() {
        addWrite("B", 8, 7, createAck(1, 2, true));
        addChange(1, 2, "B", 1, 8);
        assertViolations(Promise.API_RULES);
    }

    @Test
    void findsReorderedRevisions() {
        addQuery(new Frame(0, toNanos(6), 2, NEW_CUT, false), createFrame(6.1, NEW_CUT, false));
        assertViolations(Promise.API_RULES);
    }

    @Test
    void measuresRecovery() {
        var times = new RecoveryTimes(history);
        assertThat(times.measureRecovery(toNanos(0.5), List.of(0, 1)))
                .isEqualTo(new RecoveryTimes.Recovery(OptionalLong.of(4_500), OptionalLong.of(4_700)));
        assertThat(times.measureRecovery(toNanos(2), times.findActivePartitions(toNanos(2)))
                        .writesMs())
                .isEmpty();
    }

    @Test
    void measuresTheDelayFromAnAcknowledgementToTheFrameThatIncludesIt() {
        var delays = new AnswerDelays(history);
        assertThat(delays.measureDelaysMs(new Interval(toNanos(3), toNanos(6))).getMaxValue())
                .isEqualTo(200);
        assertThat(delays.measureDelaysMs(new Interval(toNanos(3), toNanos(4))).getMaxValue())
                .isZero();
    }

    @Test
    void exemptsIdlePartitionOnlyIfNoUpdateFailed() {
        assertThat(new RecoveryTimes(history).findActivePartitions(toNanos(4))).containsExactly(0);
        addWrite("C", 1, 2, createError("UNAVAILABLE"));
        assertThat(new RecoveryTimes(history).findActivePartitions(toNanos(4))).containsExactly(0, 1);
    }

    @Test
    void exemptsIdlePartitionOnlyIfNoUpdateWaited() {
        history.writes.add(new Write(createUpdate("C", 1, 2), toNanos(2), toNanos(9), createAck(1, 2, true)));
        assertThat(new RecoveryTimes(history).findActivePartitions(toNanos(4))).containsExactly(0, 1);
    }
}
