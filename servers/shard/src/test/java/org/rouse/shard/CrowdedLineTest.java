package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;

/** A rule joins a reading with many stored tuples, and the reading comes only after those have changed. */
class CrowdedLineTest {
    @ParameterizedTest
    @CsvSource({
        "16, false, MISSED",
        "17, true, MISSED",
        "20, false, MISSED",
        "20, true, MISSED",
        "500, true, MISSED",
        "600, false, MISSED?",
        "600, true, MISSED?"
    })
    void aLateMatchWithATupleThatHasGoneIsOnRecord(int tuples, boolean failsOver, String record) {
        TestCampus campus = among(tuples, 0);
        change(campus, "get a/store (5)", failsOver);
        campus.gateway("a").lateSample("a/co2", 5, 7_000);
        campus.gateway("a").lateSample("a/co2", 0, 5_000);

        assertThat(records(campus)).containsExactly(record);
    }

    @ParameterizedTest
    @CsvSource({"16, true,", "20, false,", "20, true,", "600, false, MISSED?"})
    void aLateReadingIsNoSureMatchWithATupleThatCameAfterIt(int tuples, boolean failsOver, String record) {
        TestCampus campus = among(tuples, 0);
        change(campus, "put a/store (900)", failsOver);
        campus.gateway("a").lateSample("a/co2", 900, 7_000);
        campus.gateway("a").lateSample("a/co2", 0, 5_000);

        assertThat(records(campus))
                .filteredOn(each -> each.startsWith("MISSED"))
                .isEqualTo(record == null ? List.of() : List.of(record));
    }

    @ParameterizedTest
    @CsvSource({"20, false", "20, true", "600, false"})
    void aMatchThatALateReadingHandedToAnotherTupleHasNoUnmarkedRepeat(int tuples, boolean failsOver) {
        TestCampus campus = among(tuples, 5);
        change(campus, "get a/store (5)", failsOver);
        campus.gateway("a").lateSample("a/co2", 7, 7_000);

        assertThat(records(campus)).containsOnlyOnce("COMMITTED");
    }

    private static TestCampus among(int tuples, int reading) {
        TestCampus campus = new TestCampus(
                "rule r; priority safety; when; rd a/co2 (\"v\", ?x); rd a/store (?x); do; put a/lamp (\"v\", 1); end");
        campus.gateway("a").lateSample("a/co2", reading, 0);
        for (int tuple = 1; tuple <= tuples; tuple++) {
            campus.submit("put a/store (" + tuple + ")");
            campus.pass(10);
        }
        campus.pass(10_000);
        return campus;
    }

    private static void change(TestCampus campus, String lines, boolean failsOver) {
        campus.submit(lines);
        campus.pass(1_000);
        if (failsOver) {
            campus.log("a").electAFollower();
        }
        campus.pass(1_000);
    }

    /** A question mark stands for a doubt. */
    private static List<String> records(TestCampus campus) {
        campus.pass(60_000);
        return campus.decisions.stream()
                .filter(Decision::hasRule)
                .map(each -> (each.getOutcome() == Outcome.COMMITTED
                                ? "COMMITTED"
                                : each.getReason().name())
                        + (each.getMayHaveMissed() || each.getMayBeRepeat() ? "?" : ""))
                .toList();
    }
}
