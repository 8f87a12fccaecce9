package org.rouse.verification;

import static org.rouse.rules.Priority.NORMAL;
import static org.rouse.rules.Priority.SAFETY;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.record.Attempt;
import org.rouse.record.DeviceLine;
import org.rouse.record.Outcome;
import org.rouse.record.RecordLine;
import org.rouse.record.RecordedOp;
import org.rouse.verification.checks.Check;

/** Legal and spoiled histories of a fan that is absent from 1 s on. */
class AbsenceChecksTest {
    private static final String FAN = "a/fan";
    private static final String ABLE = "put a/fan (\"v\", 80) if able";
    private static final String PLAIN = "put a/fan (\"v\", 80)";

    private final PlantStory plant = new PlantStory("");
    private final Story story = plant.story.endsAt(200_000);

    @ParameterizedTest
    @CsvSource({
        "500, 30000, true, true, ''",
        "5000, 30000, true, false, without such an order",
        "500, 30000, false, false, without such an order",
        "500, 10000, true, false, stayed out of service"
    })
    void aTimeOutOfServiceRestsOnAnOrder(int askedMs, int forMs, boolean leaveOut, boolean isLegal, String words) {
        story.line(new RecordLine.Order(Story.us(askedMs), Story.us(askedMs), false, FAN, Story.us(forMs), leaveOut))
                .line(new RecordLine.Health(Story.us(1_000), FAN, "out-of-service", true))
                .line(new RecordLine.Health(Story.us(31_000), FAN, "ok", false));

        plant.judge(isLegal, Check.TRUE_HEALTH, words);
    }

    @ParameterizedTest
    @CsvSource({"0, true", "1, false", "2, false", "3, false"})
    void eachLineOnTheDeviceInThatStageMustSaySo(int form, boolean isLegal) {
        health(1_000, "silent");
        leftOut(
                5_000,
                List.of(ABLE, PLAIN, ABLE + "; rd a/fan (\"v\", _)", PLAIN + "; then; " + ABLE)
                        .get(form));

        plant.judge(isLegal, Check.LEFT_OUT, "nobody had allowed");
    }

    @ParameterizedTest
    @CsvSource({
        "5000, 1, true, ''",
        "15000, 1, false, was not absent",
        "5000, 0, false, was lost",
        "5000, 2, false, twice"
    })
    void aCommandIsLeftOutOnlyInAnAbsenceAndDeliveredOnce(int atMs, int deliveries, boolean isLegal, String words) {
        health(1_000, "silent");
        health(10_000, "ok");
        Attempt origin = leftOut(atMs, ABLE);
        for (int count = 0; count < deliveries; count++) {
            plant.carriesOut(20_000 + 1_000 * count, origin, RecordedOp.OWED, FAN);
        }

        plant.judge(isLegal, Check.LEFT_OUT, words);
    }

    @ParameterizedTest
    @CsvSource({"false, true", "true, false"})
    void aBlankDeviceNeedsNoLockForASafetyPutOnlyWhileItIsOwedACommand(boolean isDelivered, boolean isLegal) {
        Attempt origin = leftOut(5_000, ABLE);
        story.line(DeviceLine.restore(Story.us(100), FAN, 1, List.of()));
        if (isDelivered) {
            plant.carriesOut(20_000, origin, RecordedOp.OWED, FAN);
        }
        story.line(DeviceLine.wipe(Story.us(30_000), FAN));
        plant.client(40_000, SAFETY, "put a/fan ('v', 0)");
        story.without(line -> line instanceof DeviceLine lock
                && lock.event() == DeviceLine.Event.LOCK
                && lock.atUs() > Story.us(30_000));

        plant.judge(isLegal, Check.LOCKED_AT_DECISION, "had not locked");
    }

    private void health(int atMs, String state) {
        story.line(new RecordLine.Health(Story.us(atMs), FAN, state, false));
    }

    private Attempt leftOut(int atMs, String lines) {
        story.request(atMs - 30, "key", NORMAL, lines);
        RecordedOp owed = new RecordedOp(
                RecordedOp.Verb.PUT, FAN, Story.tuple("v", 80), 0, null, 0, null, RecordedOp.OWED, true, "silent");
        Attempt commit = new Attempt(
                Attempt.id("a", 1, 100),
                null,
                "key",
                Story.us(atMs - 30),
                Story.us(atMs),
                Outcome.COMMITTED,
                null,
                null,
                List.of(owed),
                null);
        story.line(commit);
        return commit;
    }
}
