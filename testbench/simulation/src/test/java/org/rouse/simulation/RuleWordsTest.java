package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.record.Attempt;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Rule;

class RuleWordsTest {
    private static final String RULES = "site/rules/ward.rules";
    private static final String ANY = """
    rule fire
    when
      rd any */*/smoke-* ("smoke", > 5)
    do
      put b1/ward/fan-* ("speed", 100) where kind = "exhaust"
    end
    """;
    private static final String ADMIT = """
    bag b1/census holds ("count", 0), ("limit", 2)
    rule admit
    when
      get b1/ward/reader ("badge", ?id)
    do
      get b1/census ("count", ?n)
      rd b1/census ("limit", ?most)
      if ?n < ?most
      put b1/census ("count", ?n + 1)
      put b1/ward/fan-1 ("speed", ?id)
    else
      put b2/hall/sign ("shows", ?id)
    end
    """;

    @TempDir
    Path folder;

    @Test
    void anyFiresOnceWhileDetectorsTakeTurnsAndAgainAfterAGap() throws IOException {
        Ward ward = new Ward(folder, ANY, """
    1000,b1/ward/smoke-2,smoke,9
    3000,b2/hall/smoke-1,smoke,9
    30000,b1/ward/smoke-2,smoke,0
    40000,b2/hall/smoke-1,smoke,0
    60000,b2/hall/smoke-1,smoke,7
    """, "duration: 100s\n");

        assertThat(ward.secondsOf("fire")).containsExactly(1L, 60L);
        assertThat(ward.commits("fire").get(0).ops())
                .extracting(RecordedOp::bag)
                .containsExactly("b1/ward/smoke-2", "b1/ward/fan-1");
        assertThat(ward.violationsWith(ward.commits("fire").subList(0, 1), ward.record.bags()))
                .contains("no-match-forgotten");
        assertThat(ward.violationsIf(folder, RULES, "rd any", "rd all")).contains("whole-transaction");
        assertThat(ward.violationsIf(folder, RULES, "> 5)", "> 5)\nor b1/ward/temp (\"celsius\", 20)"))
                .contains("once-a-match");
    }

    @ParameterizedTest
    @ValueSource(strings = {"kill", "override"})
    void anUnfitDetectorWhoseLastReadingFitsDoesNotHideALiveOne(String fault) throws IOException {
        Ward ward = new Ward(
                folder,
                """
    rule fire
    when
      rd b1/ward/temp ("celsius", > 30)
      rd any b1/ward/smoke-* ("smoke", ?level > 5)
    do
      put b1/ward/fan-1 ("speed", ?level)
    end
    """,
                """
    1000,b1/ward/smoke-1,smoke,9
    2000,b1/ward/smoke-2,smoke,7
    10000,b1/ward/temp,celsius,40
    """,
                "duration: 60s\nfaults:\n- {at: 5s, do: " + fault
                        + ", target: device b1/ward/smoke-1}\n- {at: 30s, do: kill, target: leader b1, for: 5s}\n");

        assertThat(ward.secondsOf("fire")).singleElement().satisfies(second -> assertThat(second)
                .isBetween(10L, 14L));
        assertThat(ward.bag("b1/ward/fan-1")).containsExactly("(\"speed\", 7)");
    }

    @Test
    void allNeedsEveryDeviceInServiceAndSoDoesAClientsGlob() throws IOException {
        Ward ward = new Ward(
                folder,
                """
    rule clear for device fan in b1/*/fan-*
    when
      rd all b1/ward/smoke-* ("smoke", in 1..2)
    do
      put {fan} ("speed", 10)
    end
    """,
                "1000,b1/ward/smoke-1,smoke,1\n5000,b1/ward/smoke-2,smoke,2\n",
                "duration: 10s\n",
                """
    {"at_ms": 8000, "key": "k", "deadline_ms": 5000, "ops": "rd all b1/ward/smoke-* (\\"smoke\\", < 5); put b1/ward/fan-* (\\"speed\\", 20)"}
    """,
                campus -> {});

        assertThat(ward.violations()).isEmpty();
        assertThat(ward.scenario.site().rules())
                .extracting(Rule::name)
                .containsExactly("clear:b1/ward/fan-1", "clear:b1/ward/fan-2");
        assertThat(ward.secondsOf("clear:b1/ward/fan-2")).containsExactly(5L);
        assertThat(ward.bag("b1/ward/fan-2")).containsExactly("(\"speed\", 20)");
        assertThat(ward.bag("b1/ward/fan-3")).containsExactly("(\"speed\", 0)");
        assertThat(ward.violationsIf(folder, "site/devices.csv", "yes,yes,exhaust", "yes,no,exhaust"))
                .contains("whole-transaction");
    }

    @Test
    void setMakesASetpointAndThenReplacesIt() throws IOException {
        Ward ward = new Ward(folder, """
    bag b2/setpoints holds ("hall", 18)
    rule note
    when
      get b1/ward/reader ("badge", ?id)
    do
      set b2/setpoints ("ward", ?id)
    end
    """, badges(5), "duration: 10s\n");

        assertThat(ward.commits("note")).hasSize(5);
        assertThat(ward.bag("b2/setpoints")).containsExactly("(\"hall\", 18)", "(\"ward\", 5)");
        assertThat(ward.violationsIf(folder, RULES, "set b2", "put b2")).contains("whole-transaction");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "faults:\n- {when: decided admit, do: kill, target: leader b1, for: 3s}\n"})
    void elseTakesEachEventWhoseIfIsFalseWithoutWaiting(String faults) throws IOException {
        Ward ward = new Ward(folder, ADMIT, badges(5), "duration: 20s\n" + faults);

        assertThat(ward.secondsOf("admit")).hasSize(5).allMatch(second -> second < 5);
        assertThat(ward.bag("b1/census")).contains("(\"count\", 2)");
        assertThat(ward.bag("b1/ward/fan-1")).containsExactly("(\"speed\", 2)");
        assertThat(ward.bag("b2/hall/sign")).containsExactly("(\"shows\", 5)");
        assertThat(ward.bag("b1/ward/reader")).isEmpty();
        assertThat(ward.violationsIf(folder, RULES, "?n < ?most", "?n <= ?most"))
                .contains("whole-transaction");
    }

    @Test
    void aRuleRestsAcrossAFailoverAndThenFiresForTheMatchThatWaited() throws IOException {
        Ward ward = new Ward(
                folder,
                """
    rule cool
      at most every 30s
    when
      rd b1/ward/temp ("celsius", ?t > 25)
    do
      put b1/ward/fan-1 ("speed", ?t)
    end
    """,
                "1000,b1/ward/temp,celsius,26\n3000,b1/ward/temp,celsius,20\n12000,b1/ward/temp,celsius,27\n14000,b1/ward/temp,celsius,28\n",
                "duration: 50s\nfaults:\n- {at: 5s, do: kill, target: leader b1, for: 3s}\n");

        assertThat(ward.secondsOf("cool")).containsExactly(1L, 31L);
        assertThat(ward.bag("b1/ward/fan-1")).containsExactly("(\"speed\", 28)");
        assertThat(ward.violationsIf(folder, RULES, "30s", "40s")).containsExactly("match-timing");
    }

    @Test
    void aSensorPublishesOnlyWhatLeavesItsDeadband() throws IOException {
        Ward ward = new Ward(folder, """
    rule follow
    when
      rd b1/ward/temp ("celsius", ?t)
      rd b1/ward/smoke-1 ("smoke", 1)
    do
      put b1/ward/fan-1 ("speed", ?t)
    end
    """, """
    1000,b1/ward/temp,celsius,20.3
    2000,b1/ward/temp,celsius,20.5
    5000,b1/ward/smoke-1,smoke,1
    6000,b1/ward/temp,celsius,20.6
    7000,b1/ward/temp,celsius,20.2
    """, "duration: 45s\n");

        assertThat(ward.secondsOf("follow")).containsExactly(5L, 6L);
        assertThat(ward.bag("b1/ward/temp")).containsExactly("(\"celsius\", 20.6)");
        assertThat(ward.violationsIf(folder, "site/points.csv", "20,0.5", "20,1"))
                .containsExactly("deadband");
        assertThat(ward.violationsIf(folder, "site/points.csv", "20,0.5", "20,0.1"))
                .contains("deadband", "fresh-votes");
    }

    @Test
    void aRangeOfHoursThatWrapsIsOneMatchAcrossMidnight() throws IOException {
        Ward ward = new Ward(
                folder,
                """
    rule night
    when
      rd clock ("hour", in 22..5)
      rd b1/ward/smoke-1 ("smoke", 1)
    do
      put b1/ward/fan-1 ("speed", 5)
    end
    """,
                "1000,b1/ward/smoke-1,smoke,1\n30000,b1/ward/smoke-1,smoke,0\n31000,b1/ward/smoke-1,smoke,1\n",
                "duration: 40s\nstart: 2026-03-02T23:59:50Z\n");

        assertThat(ward.secondsOf("night")).containsExactly(1L, 31L);
        assertThat(ward.violationsIf(folder, RULES, "22..5", "22..23")).contains("whole-transaction");
    }

    @Test
    void clientsThatSearchAVeryLargeBagWhileItIsIndexedAllCommit() throws IOException {
        String jobs =
                IntStream.range(0, 40_000).mapToObj(job -> "(" + job + ")").collect(Collectors.joining(","));
        String requests = IntStream.range(0, 40)
                .mapToObj(key -> "{\"at_ms\": 1000, \"key\": \"k" + key
                        + "\", \"deadline_ms\": 500, \"ops\": \"get b1/jobs (> 39900); none b1/jobs (-1)\"}\n")
                .collect(Collectors.joining());
        Ward ward = new Ward(folder, "bag b1/jobs holds " + jobs, "", "duration: 3s\n", requests, campus -> {});

        assertThat(ward.violations()).isEmpty();
        assertThat(ward.record.transactions()).hasSize(40).allMatch(Attempt::committed);
        assertThat(ward.bag("b1/jobs")).doesNotContain("(39901)", "(39940)").contains("(39941)");
    }

    private static String badges(int count) {
        return IntStream.rangeClosed(1, count)
                .mapToObj(id -> (1000 + 20 * id) + ",b1/ward/reader,badge," + id + "\n")
                .collect(Collectors.joining());
    }
}
