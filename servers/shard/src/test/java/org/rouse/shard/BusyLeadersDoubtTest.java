package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Outcome;

/** A leader that is short of time names a sensor as unheard only if it has asked it, and has read all that came in time. */
class BusyLeadersDoubtTest {
    private static final String QUIET = "a/temp-0";
    private static final int OTHERS = 20;

    private final TestCampus campus = new TestCampus(
            0, 1 + OTHERS, "rule r; when; rd a/co2 (\"v\", 1); rd a/temp-0 (\"v\", 0); do; put a/fan (\"v\", 1); end");
    private final TestGateway gateway = campus.gateway("a");

    @BeforeEach
    void missAMatchForWantOfTime() {
        gateway.sample("a/co2", 0);
        gateway.sample(QUIET, 0);
        campus.pass(5_000);
        fallBehind();
        campus.pass(1_000);
        gateway.sample("a/co2", 1);
        campus.pass(700);
        gateway.sample("a/co2", 0);
        haveTheReportsRead();
        campus.pass(100);
        assertThat(campus.outcomes("r")).isEmpty();
    }

    @Test
    void aHealthySensorIsAskedInTimeAndNotBlamed() {
        gateway.answersEveryProbe = true;
        campus.pass(17_000);

        assertThat(campus.mayHaveMissed("r")).isEmpty();
        assertThat(campus.outcomes("r")).containsExactly(Outcome.ABORTED);
    }

    @Test
    void theQuestionWaitsForAsLongAsItCan() {
        campus.pass(4_000);

        assertThat(gateway.told).doesNotContain("probe " + QUIET);
    }

    @Test
    void aSilentSensorIsStillBlamed() {
        campus.pass(16_000);

        assertThat(campus.mayHaveMissed("r")).containsExactly(QUIET);
    }

    @Test
    void anAnswerThatWaitsInTheLeadersQueueCounts() {
        campus.pass(14_500);
        gateway.sample("a/co2", 2);
        haveTheReportsRead();
        gateway.send(QUIET, GatewayItem.newBuilder().setReachableMs(0).setFirsthand(true));
        campus.work(600);
        campus.pass(2_000);

        assertThat(campus.mayHaveMissed("r")).isEmpty();
        assertThat(campus.outcomes("r")).containsExactly(Outcome.ABORTED);
    }

    /** It stays behind while any report waits, which is for 20 s. */
    private void fallBehind() {
        campus.withholdsReports = true;
        campus.usAClockRead = 2_000;
        for (int index = 1; index <= OTHERS; index++) {
            gateway.sample("a/temp-" + index, 20);
        }
        campus.pass(1);
        campus.usAClockRead = 0;
    }

    private void haveTheReportsRead() {
        gateway.send("a/co2", GatewayItem.newBuilder().setReachableMs(0));
    }
}
