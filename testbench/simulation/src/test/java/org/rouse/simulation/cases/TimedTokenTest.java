package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.rules.Priority.NORMAL;
import static org.rouse.simulation.cases.HeldOutputTest.lines;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A rule with {@code when for 10s} matches from 1 s on. Until 8 s, a client keeps replacing the tuple that it would take. */
class TimedTokenTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "rd a/open (1); | put a/done (1) | ?n | 10",
                "rd a/open (1); | put a/done (1) | ?n + 1 | 10",
                "rd a/open (1); | put a/done (?n) | ?n | 10",
                "rd a/open (1); | put a/done (?n); put a/count (?n + 1) | ?n + 1 | 10",
                "rd a/open (1); | put a/done (?n) | ?n + 1 | 17",
                "'' | put a/done (1) | ?n | 17"
            })
    void aTokenOrCounterThatOneCommitTakesAndPutsBackKeepsTheTimerButARewrittenRequestDoesNot(
            String beside, String actions, String putBack, int seconds) {
        Stage stage = new Stage(folder)
                .actuators("a/lamp")
                .rules("bag a/count\nbag a/done\nbag a/open")
                .rules(lines("rule act; priority safety; when for 10s; " + beside + " get a/count (?n); do; " + actions
                        + "; end"))
                .request(1_000, "begin", NORMAL, lines("put a/open (1); put a/count (0)"));
        for (int atMs = 4_000; atMs <= 8_000; atMs += 2_000) {
            stage.request(atMs, "k" + atMs, NORMAL, lines("get a/count (?n); put a/count (" + putBack + ")"));
        }

        assertThat(stage.play(25).commits("act").get(0).decidedUs() / 1_000_000).isEqualTo(1 + seconds);
    }

    /** If one is out as the match begins, nothing shows at its first return that it is no new request. */
    @ParameterizedTest
    @CsvSource({"safety, false, 11", "normal, false, 11", "safety, true, 15"})
    void twoTokensThatAreLentInTurnKeepTheTimer(String priority, boolean oneIsOut, int firedS) {
        Stage stage = new Stage(folder)
                .actuators("a/lamp")
                .rules("bag a/pool\nbag a/done\nbag a/open")
                .rules(lines("rule act; priority " + priority
                        + "; when for 10s; rd a/open (1); get a/pool ('token'); do; put a/done (1); end"))
                .request(
                        1_000,
                        "begin",
                        NORMAL,
                        lines("put a/open (1)" + "; put a/pool ('token')".repeat(oneIsOut ? 1 : 2)));
        for (int second = oneIsOut ? 4 : 3; second <= 20; second++) {
            stage.request(
                    second * 1_000L,
                    "k" + second,
                    NORMAL,
                    lines((second % 2 == 0 ? "put" : "get") + " a/pool ('token')"));
        }

        assertThat(stage.play(35).commits("act").get(0).decidedUs() / 1_000_000).isEqualTo(firedS);
    }

    /** Below safety such a pool counts as requests that overlap and are each cancelled in time, since the two look the same. */
    @ParameterizedTest
    @CsvSource({"token, token", "first, second"})
    void aRuleThatLentTokensKeepWaitingSaysSoOnce(String one, String other) {
        Stage stage = new Stage(folder)
                .actuators("a/lamp")
                .rules("bag a/pool\nbag a/done\nbag a/open")
                .rules(lines("rule act; when for 10s; rd a/open (1); get a/pool (_); do; put a/done (1); end"))
                .request(1_000, "begin", NORMAL, lines("put a/open (1); put a/pool ('" + one + "')"));
        for (int second = 4; second <= 33; second++) {
            String token = second % 4 == 0 ? other : one;
            stage.request(
                    second * 1_000L,
                    "k" + second,
                    NORMAL,
                    lines(second % 2 == 0 ? "put a/pool ('" + token + "')" : "get a/pool (_)"));
        }

        assertThat(stage.play(50).attempts("act")).map(Played::story).containsExactly("nok", "committed");
    }

    @Test
    void aRequestIsNoReturnOfOneThatTheRuleItselfHasServed() {
        Played played = new Stage(folder)
                .actuators("a/lamp")
                .rules("bag a/asks\nbag a/done\nbag a/open holds (1)")
                .rules(lines("rule act; priority safety; when for 10s; rd a/open (1); get a/asks ('go');"
                        + " do; put a/done (1); end"))
                .request(1_000, "two", NORMAL, lines("put a/asks ('go'); put a/asks ('go')"))
                .request(18_000, "third", NORMAL, lines("put a/asks ('go')"))
                .request(19_000, "cancel", NORMAL, lines("get a/asks ('go')"))
                .play(40);

        assertThat(played.commits("act"))
                .extracting(commit -> commit.decidedUs() / 1_000_000)
                .containsExactly(11L, 29L);
    }
}
