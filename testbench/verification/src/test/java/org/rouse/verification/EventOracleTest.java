package org.rouse.verification;

import static org.rouse.verification.Story.DAMPER;
import static org.rouse.verification.Story.FAN;
import static org.rouse.verification.Story.READER;
import static org.rouse.verification.Story.tuple;
import static org.rouse.verification.Story.us;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.record.DeviceLine;
import org.rouse.record.FaultLine;
import org.rouse.site.SiteFiles;
import org.rouse.tuples.Entry;
import org.rouse.verification.oracle.Oracle;
import org.rouse.verification.oracle.Oracle.Law;

/** Legal and spoiled histories of a start, two stops, and a reset that counts once the air has cleared, which it does at 40 s. */
class EventOracleTest {
    private static final String BUTTON = "a/door/slot";

    private final Story story = new Story("""
            rule reset; discard early events; when; get a/door/reader ("badge", 9); rd a/lab/co2 ("ppm", < 800)
            do; put a/lab/damper ("position", 0); end
            rule start; when; get a/door/reader ("badge", 1); do; put a/lab/fan ("speed", 80); end
            rule stop; when; get a/door/reader ("badge", 0); do; put a/lab/fan ("speed", 0); end
            rule halt; when; get a/door/slot ("badge", 0); do; put a/lab/fan ("speed", 0); end
            """, Map.of(SiteFiles.POINTS, """
            device,point,role,type,initial
            a/lab/co2,ppm,sensor,number,600
            a/lab/fan,speed,actuator,number,
            a/lab/damper,position,actuator,number,
            a/door/reader,badge,event,number,
            a/door/slot,badge,event,number,
            """));

    EventOracleTest() {
        story.ppm(1_000, 1500);
        story.ppm(40_000, 500);
    }

    @ParameterizedTest
    @CsvSource({"40050, 40200, true, ''", "39950, 40200, false, was early", "40050, 110000, false, expired"})
    void anEventIsServedByItsTrueDate(int pressedMs, int servedMs, boolean isLegal, String words) {
        serve("a", servedMs, "reset", READER, press(pressedMs, READER, 9), DAMPER, "position");

        judge(isLegal, Law.TRUE_DATES, words);
    }

    @ParameterizedTest
    @CsvSource({
        "GATEWAY, a/gw, jam, true",
        "COORDINATOR, coordinator-1, stop, false",
        "COORDINATOR, coordinator-1, slow, false"
    })
    void neitherAHandOverNorAnOverloadExcusesADiscard(
            FaultLine.Target target, String name, String action, boolean isLegal) {
        story.fault(49_000, 55_000, action, target, name);
        press(50_000, READER, 9);
        story.txn(56_000).rule("reset").abort("discarded");

        judge(isLegal, Law.TRUE_DATES, "was not early");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aDiscardedEventLeavesItsDevice(boolean leaves) {
        Entry early = press(30_000, READER, 9);
        story.txn(30_100).rule("reset").abort("discarded");
        if (leaves) {
            story.line(DeviceLine.expire(us(90_000), READER, early.tuple(), early.id()));
        }

        judge(leaves, Law.HIDDEN_BY_RULE, "stayed on");
    }

    @ParameterizedTest
    @CsvSource({
        "a, 53000, stop, HIDDEN_BY_RULE, true",
        "a, 55000, stop, HIDDEN_BY_RULE, false",
        "a, 53000, halt, NEVER_REORDERED, true",
        "a, 55000, halt, NEVER_REORDERED, false",
        "b, 53000, stop, SEES_WHAT_IT_JUDGES, true",
        "b, 55000, stop, SEES_WHAT_IT_JUDGES, false"
    })
    void aStartIsNotServedAfterItsStop(String home, int startedMs, String stopper, Law law, boolean isLegal) {
        String device = stopper.equals("stop") ? READER : BUTTON;
        Entry start = press(50_000, READER, 1);
        serve("a", 54_000, stopper, device, press(52_000, device, 0), FAN, "speed");
        serve(home, startedMs, "start", READER, start, FAN, "speed");

        judge(isLegal, law, "had served a newer one");
    }

    @ParameterizedTest
    @CsvSource({"a/door/reader, true", "a/lab/fan, false"})
    void aStopPassesOnlyAStartThatIsStuckAtSomethingElse(String dead, boolean isLegal) {
        Entry start = press(50_000, READER, 1);
        story.fault(50_010, 53_000, "jam", FaultLine.Target.DEVICE, dead);
        serve("a", 54_000, "halt", BUTTON, press(52_000, BUTTON, 0), FAN, "speed");
        serve("a", 55_000, "start", READER, start, FAN, "speed");

        judge(isLegal, Law.NEVER_REORDERED, "had served a newer one");
    }

    private Entry press(int atMs, String device, int badge) {
        return story.publish(atMs, device, tuple("badge", badge));
    }

    private void serve(String home, int atMs, String rule, String device, Entry press, String output, String point) {
        story.txnOf(home, atMs)
                .rule(rule)
                .get(device, press)
                .put(output, story.fresh(tuple(point, 0)))
                .commit();
    }

    private void judge(boolean isLegal, Law law, String words) {
        OracleTest.judge(Oracle.judge(story.history()), isLegal, law, words);
    }
}
