package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.Recall;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.record.FaultLine.Target;
import org.rouse.scenario.Fault;

/** What a backup says of the room is no news of it. A single quote stands for a double one. */
class RestoredReadingsTest {
    private static final String PLACE = "bag b1/purges";
    private static final String DIRECT = "rd b1/co2 ('ppm', > 700)";
    private static final String TOTAL = "let ?most = max of b1/co* ('ppm'); if ?most > 700";

    private final Workshop shop;

    RestoredReadingsTest(@TempDir Path folder) throws IOException {
        shop = new Workshop(folder);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "when; " + TOTAL,
                "priority safety; when; " + TOTAL,
                "every 1s; when; " + TOTAL,
                "every 1s; when; " + DIRECT,
                "every 1s; when; none b1/co2 ('ppm', < 700)"
            })
    void nothingActsOnTheBackupsReading(String heading) {
        apply("rule r; " + heading + "; rd clock ('hour', > 11); do; put b1/notes (1); end");
        sense(800);
        byte[] backup = shop.backUp();
        sense(400);

        shop.restore(backup);
        shop.stepClocks(Duration.ofHours(5));
        shop.pass(70);
        shop.resume();

        assertThat(shop.tuples("b1/notes")).isEmpty();
        sense(900);
        assertThat(shop.tuples("b1/notes")).isNotEmpty();
    }

    @ParameterizedTest
    @CsvSource({"normal, true", "safety, true", "normal, false", "safety, false"})
    void aCountDoesNotFallWhileItsSensorsJoinAgain(String priority, boolean restores) {
        apply("rule r; priority " + priority
                + "; when; let ?n = count of b1/co* ('ppm'); if ?n = 0; do; put b1/notes (1); end");

        upset(restores ? shop.backUp() : new byte[0]);

        assertThat(shop.tuples("b1/notes")).isEmpty();
    }

    @Test
    void aRepeatOnAnAggregateIsMarkedThoughItsLeaderFailsBeforeTheCommit() {
        apply("rule r; priority safety; when; " + TOTAL + "; do; put b1/lamp ('on', 1); put b1/notes (1); end");
        sense(800);
        shop.restore(shop.backUp());
        shop.campus.fault(Target.DEVICE, "b1/lamp", Fault.Action.JAM, true);
        shop.resume();
        assertThat(shop.tuples("b1/notes")).hasSize(1);

        shop.restartLeaderOf("b1");
        shop.campus.fault(Target.DEVICE, "b1/lamp", Fault.Action.JAM, false);
        shop.pass(600);

        assertThat(shop.tuples("b1/notes")).hasSize(2);
        assertThat(lastFiring().getMayBeRepeat())
                .as("the doubt after a failover")
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource({
        "safety, false, false", "safety, false, true", "safety, true, false",
        "normal, false, false", "normal, false, true", "normal, true, false"
    })
    void aMatchThatHadFiredInTheBackupIsInDoubt(String priority, boolean isTotal, boolean losesDisks) {
        applyAlarm(priority, isTotal);
        sense(800);
        byte[] backup = shop.backUp();
        sense(400);
        if (losesDisks) {
            shop.loseCoordinators(Fault.Action.WIPE);
        }

        shop.restore(backup);
        sense(800);
        shop.resume();

        boolean isSafety = priority.equals("safety");
        assertThat(shop.tuples("b1/notes")).hasSize(isSafety ? 2 : 1);
        assertThat(isSafety || shop.alarms("b1").contains("missed")).isTrue();
        if (isSafety) {
            assertThat(lastFiring().getMayBeRepeat())
                    .as("the doubt of the second firing")
                    .isTrue();
            sense(400);
            sense(900);
            assertThat(lastFiring().getMayBeRepeat())
                    .as("the doubt of a new match")
                    .isFalse();
        }
    }

    @ParameterizedTest
    @CsvSource({"safety, false", "safety, true", "normal, false", "normal, true"})
    void aMatchThatLastsThroughAMerePauseIsInNoDoubt(String priority, boolean isTotal) {
        applyAlarm(priority, isTotal);
        upset(shop.backUp());
        sense(800);

        upset(new byte[0]);

        assertThat(shop.tuples("b1/notes")).hasSize(1);
        assertThat(shop.alarms("b1")).doesNotContain("missed");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLoopTakesNoTwoStepsInAPeriodAfterAResume(boolean restores) {
        apply("rule r; every 1s; when; rd b1/co2 ('ppm', > 0); do; put b1/notes (1); end");
        for (int round = 0; round < 5; round++) {
            shop.passMs(230);
            upset(restores ? shop.backUp() : new byte[0]);
            List<Long> begunUs = firings().map(Decision::getProposedUs).sorted().toList();

            assertThat(IntStream.range(1, begunUs.size()).mapToObj(at -> begunUs.get(at) - begunUs.get(at - 1)))
                    .hasSizeGreaterThan(20)
                    .allMatch(gapUs -> gapUs > 850_000);
        }
    }

    /** Restores the backup, or only pauses if it is empty, and then resumes. */
    private void upset(byte[] backup) {
        if (backup.length > 0) {
            shop.restore(backup);
        } else {
            shop.await(shop.repairs().pause(List.of("b1"), "ann", "works"));
        }
        shop.resume();
    }

    private void applyAlarm(String priority, boolean isTotal) {
        apply("rule r; priority " + priority + "; when; " + (isTotal ? TOTAL : DIRECT)
                + "; do; put b1/notes (1); alarm 'stuffy'; end");
    }

    private void apply(String rule) {
        shop.apply(shop.edited(PLACE, rule.replace('\'', '"') + "\n" + PLACE));
    }

    private Decision lastFiring() {
        return firings().max(Comparator.comparingLong(Decision::getProposedUs)).orElseThrow();
    }

    private Stream<Decision> firings() {
        return shop
                .ask(
                        "b1",
                        ShardRequest.newBuilder().setRecall(Recall.newBuilder().setLimit(100)))
                .getDecisions()
                .getDecisionsList()
                .stream()
                .filter(decision -> decision.getRule().equals("r") && decision.getOutcome() == Outcome.COMMITTED);
    }

    private void sense(long ppm) {
        shop.sample("b1/co2", "ppm", ppm);
        shop.pass(10);
    }
}
