package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.Urgency;
import org.rouse.tuples.Value;

/** What clients are told while a sensor's newest reading waits at an overloaded leader. */
class WaitingReportsTest {
    private final EditedCampus site = new EditedCampus("""
            b1/airflow,flow,sensor,number,,0,
            b1/lamp,on,actuator,number,,0,
            b2/valve,open,actuator,number,,0,
            """, "");

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            b1 | SAFETY | rd b1/airflow ("flow", > 5)
            b1 | NORMAL | rd b1/airflow ("flow", > 5)
            b1 | SAFETY | none b1/airflow ("flow", < 5)
            b1 | SAFETY | rd b1/airflow ("flow", ?flow); if ?flow > 5
            b2 | SAFETY | rd b2/valve ("open", 0); rd b1/airflow ("flow", > 5)
            """)
    void aRequestIsNotRefusedForWantOfAReportThatItsLeaderHas(String home, Urgency urgency, String lines) {
        site.campus.withholdReports(true);
        site.sample("b1/airflow", "flow", Value.of(9));
        site.pass(2);

        Decision decision =
                site.submit(home, urgency, lines + "; put b1/lamp (\"on\", 1)").getDecision();

        assertThat(decision.getOutcome()).as(decision.getDetail()).isEqualTo(Outcome.COMMITTED);
    }
}
