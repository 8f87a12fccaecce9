package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Submit;
import org.rouse.messages.proto.Urgency;
import org.rouse.scenario.Fault;

/** Exceptions from people and from the site's files that all cover today. */
class ScheduleExceptionsTest {
    private static final String PLACE = "bag b1/purges";
    private static final String WEEK = "schedule b1/hours holds \"mon-sun 00:00-24:00\"";
    private static final String OPEN = WEEK + " except \"2001-01-01..2099-12-31 00:00-24:00\"";
    private static final String CLOSE = " b1/hours (\"except\", \"01-01..12-31\", \"off\")";

    private final Workshop site;
    private int keys;

    ScheduleExceptionsTest(@TempDir Path folder) throws IOException {
        site = new Workshop(folder);
        apply(WEEK);
    }

    @Test
    void theNewestWinsThroughAFailoverAnEditAndARestoreWhereverItComesFrom() throws IOException {
        order("set" + CLOSE);
        apply(OPEN);
        assertThat(site.tuples("b1/hours")).contains("(true)");

        site.restartLeaderOf("b1");
        apply(OPEN + ", \"12-25\"");
        byte[] backup = site.backUp();
        site.loseCoordinators(Fault.Action.WIPE);
        site.restore(backup);
        site.resume();
        for (int day = 1; day <= 4; day++) {
            apply(OPEN + ", \"12-25\", \"05-0" + day + "\"");
        }
        assertThat(site.tuples("b1/hours")).contains("(true)");

        order("set" + CLOSE);
        apply(OPEN + ", \"12-26\"");
        assertThat(site.tuples("b1/hours")).contains("(false)");
    }

    @Test
    void anExceptionThatLeavesTheFilesLeavesNothingBehind() throws IOException {
        order("set" + CLOSE);
        apply(OPEN);
        apply(WEEK);

        assertThat(site.tuples("b1/hours")).contains("(false)").hasSize(2);
    }

    @Test
    void anEqualExceptionThatIsPutAgainBecomesTheNewest() throws IOException {
        order("put" + CLOSE);
        order("put b1/hours (\"except\", \"2002-01-01..2099-12-31\", \"00:00-24:00\")");
        order("put" + CLOSE);

        assertThat(site.tuples("b1/hours")).contains("(false)").hasSize(3);
    }

    @Test
    void aResetTakesBackTheWeekAndEveryException() throws IOException {
        order("set" + CLOSE);
        order("set b1/hours (\"hours\", \"off\")");
        apply(WEEK + " except \"12-25\"");
        order("set b1/hours (\"except\", \"2003-01-01..2099-12-31\", \"off\")");

        order("drop b1/hours (_, _)");

        assertThat(site.tuples("b1/hours")).containsExactly("(true)");
    }

    private void apply(String schedule) throws IOException {
        site.apply(site.edited(PLACE, schedule + "\n" + PLACE));
    }

    private void order(String lines) {
        Submit.Builder submit = Submit.newBuilder()
                .setKey("order-" + ++keys)
                .setSetting("b1/hours")
                .setLines(lines)
                .setWhy("works")
                .setUrgency(Urgency.NORMAL);
        assertThat(site.ask("b1", ShardRequest.newBuilder().setSubmit(submit))
                        .getAnswer()
                        .getDecision()
                        .getOutcome())
                .isEqualTo(Outcome.COMMITTED);
    }
}
