package org.rouse.verification;

import static org.rouse.rules.Priority.COMFORT;
import static org.rouse.rules.Priority.MANUAL;
import static org.rouse.rules.Priority.NORMAL;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.record.Attempt;
import org.rouse.record.FaultLine;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Fitness;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;
import org.rouse.verification.checks.Check;

/** Legal and spoiled histories of holds, loops, interlocks and settings. */
class PlantChecksTest {
    private static final String LOOP = "rule air; every 5s; do; put a/fan ('v', 80)%s; put a/damper ('v', 100); end\n";
    private static final String FLUSH = """
            never dry; a/fan ('v', > 0); a/valve ('v', 0); exempt flush; end
            rule flush; priority safety; when; rd a/s ('v', 1); do; %s; end
            """;

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "('v', 0)         | for 3s;       | ``          | false",
                "('v', 0)         | for 3s; then; | ``          | false",
                "('v', 0) for 20s | for 3s;       | ``          | false",
                "('v', 0) for 3s  | for 3s;       | ``          | true",
                "('v', 60)        | for 3s;       | ``          | true",
                "('v', 0)         | ;             | ``          | true",
                "('v', 0)         | for 3s;       | under holds | true"
            })
    void aPutBeneathItsOwnTimedHoldMustTakeOverWhenThatEnds(String older, String own, String waiver, boolean isLegal) {
        PlantStory plant = new PlantStory("");
        plant.client(1_000, COMFORT, "hold a/fan " + older);
        Attempt boost = plant.client(
                2_000,
                NORMAL,
                "hold a/fan ('v', 100) " + own + " put a/fan ('v', 60) " + waiver + "; put a/damper ('v', 100)");
        plant.carriesOut(2_100, boost, 1, "a/fan", "a/damper");

        plant.judge(isLegal, Check.WHOLE_IN_THE_PLANT, "stayed held at (\"v\", 0)");
    }

    @ParameterizedTest
    @CsvSource({"for 3s, false", "'', true"})
    void anothersTimedHoldAtTheSameValueHidesNoHoldBeneathIt(String time, boolean isLegal) {
        PlantStory plant = new PlantStory("");
        plant.client(1_000, COMFORT, "hold a/fan ('v', 0)");
        plant.client(1_500, MANUAL, "hold a/fan ('v', 60) " + time);
        plant.client(2_000, NORMAL, "put a/fan ('v', 60); put a/damper ('v', 100)");

        plant.judge(isLegal, Check.WHOLE_IN_THE_PLANT, "stayed held at (\"v\", 0)");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "put a/fan ('v', 0)         | 6000 | ``          | had put another value",
                "put a/fan ('v', 0)         | 9000 | ``          | ``",
                "hold a/fan ('v', 0)        | 6000 | ``          | it was held",
                "hold a/fan ('v', 0) for 9s | 6000 | ``          | it was held",
                "hold a/fan ('v', 0) for 1s | 6000 | ``          | ``",
                "hold a/fan ('v', 80)       | 6000 | ``          | ``",
                "hold a/fan ('v', 0)        | 6000 | under holds | ``"
            })
    void aStepMayLeaveOutOnlyACommandThatStandsAtItsDecision(String other, int atMs, String waiver, String flaw) {
        PlantStory plant = new PlantStory(LOOP.formatted(" " + waiver));
        plant.client(1_000, NORMAL, "put a/fan ('v', 80)");
        plant.client(atMs, MANUAL, other);
        plant.steps(5_000, 8_000, "air", "put a/damper ('v', 100)");

        plant.judge(flaw.isEmpty(), Check.LOOP_STEPS, flaw);
    }

    @ParameterizedTest
    @CsvSource({
        "true, 20000, 8000, false",
        "true, 6000, 8000, true",
        "false, 20000, 8000, true",
        "false, 190000, 150000, false"
    })
    void aStepDoesNotCommitWhileAnUnchangedOutputIsKnownToBeOverridden(
            boolean wasRead, int untilMs, int stepMs, boolean isLegal) {
        PlantStory plant = new PlantStory(LOOP.formatted(""));
        plant.client(1_000, NORMAL, "put a/fan ('v', 80)");
        plant.story.fault(2_000, untilMs, "override", FaultLine.Target.DEVICE, "a/fan");
        if (wasRead) {
            plant.client(
                    2_990,
                    3_000,
                    NORMAL,
                    "rd a/health ('a/fan', _)",
                    read("a/health", Fitness.OVERRIDE.tuple("a/fan")));
        }
        plant.steps(stepMs - 30, stepMs, "air", "put a/damper ('v', 100)");

        plant.judge(isLegal, Check.LOOP_STEPS, "known to be unfit");
    }

    @ParameterizedTest
    @CsvSource({"0, false", "5, true"})
    void aStepDoesNotCommitWhileItsUnchangedCommandKeepsAnInterlockBroken(int valve, boolean isLegal) {
        PlantStory plant = new PlantStory(LOOP.formatted("") + FLUSH.formatted("put a/valve ('v', " + valve + ")"));
        plant.client(500, NORMAL, "put a/valve ('v', 50)");
        plant.client(1_000, NORMAL, "put a/fan ('v', 80)");
        plant.fires(2_000, "flush", plant.sample(1_900, 1));
        plant.steps(5_000, 5_100, "air", "put a/damper ('v', 100)");

        plant.judge(isLegal, Check.LOOP_STEPS, "the interlock dry");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "hold a/fan ('v', 100) for 6s                      | put a/fan ('v', 80)         | false",
                "hold a/fan ('v', 100) for 6s                      | hold a/fan ('v', 80)        | false",
                "hold a/fan ('v', 100) for 6s                      | hold a/fan ('v', 80) for 1s | true",
                "put a/fan ('v', 60); hold a/fan ('v', 100) for 6s | put a/fan ('v', 80)         | false",
                "put a/fan ('v', 60); hold a/fan ('v', 100) for 6s | put a/fan ('v', 40)         | true",
                "put a/fan ('v', 80)                               | put a/fan ('v', 90)         | false",
                "put a/fan ('v', 80)                               | hold a/fan ('v', 40) for 2s | true"
            })
    void inABreachEachValueThatFollowsACommandIsSetAgainstTheOneItDisplaces(
            String exempt, String command, boolean isLegal) {
        PlantStory plant = new PlantStory(FLUSH.formatted(exempt));
        plant.fires(2_000, "flush", plant.sample(1_900, 1));
        plant.client(4_000, NORMAL, command);

        plant.judge(isLegal, Check.INTERLOCKS, "in place of");
    }

    @ParameterizedTest
    @CsvSource({"1000, 20, true", "1000, 21, false", "3000, 21, true", "3000, 20, false"})
    void aTransactionAndAStepReadASettingAsTheOrdersBeforeThemLeaveIt(int atMs, long seen, boolean isLegal) {
        PlantStory plant = new PlantStory(
                "setpoint a/level holds 20 in 0..30 ''\nrule air; every 5s; do; rd a/level (?x); put a/fan ('v', ?x); end");
        plant.story.endsAt(10_000);
        plant.client(2_000, NORMAL, "put a/level ('value', 21)");
        plant.client(atMs - 5, atMs, NORMAL, "rd a/level (_)", read("a/level", Tuple.of(Value.of(seen))));
        plant.steps(atMs, atMs + 50, "air", "put a/fan ('v', " + seen + ")", seen);

        plant.judge(isLegal, Check.TRUE_SETTINGS, "was read as " + seen);
        plant.judge(isLegal, Check.LOOP_STEPS, "breaks `rd a/level");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "put a/valve ('v', 1); then; put a/fan ('v', 0)  | true",
                "put a/valve ('v', 1); then; put a/fan ('v', 80) | false",
                "hold a/fan ('v', 0) for 1s                      | false"
            })
    void aStepWakesAnOutputThatHasItsValueOnlyIfAWaitingStageOwesItAnother(String other, boolean isLegal) {
        PlantStory plant = new PlantStory(LOOP.formatted(""));
        plant.client(1_000, NORMAL, "put a/fan ('v', 80)");
        plant.client(2_000, NORMAL, other);
        plant.steps(30_000, 30_100, "air", "put a/fan ('v', 80); put a/damper ('v', 100)");

        plant.judge(isLegal, Check.LOOP_STEPS, "woke a/fan");
    }

    private static RecordedOp read(String bag, Tuple tuple) {
        return new RecordedOp(RecordedOp.Verb.RD, bag, tuple, 0, null, 0);
    }
}
