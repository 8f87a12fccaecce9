package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.rouse.knownbugs.KnownBug;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.TrendQuery;
import org.rouse.messages.proto.Urgency;
import org.rouse.scenario.Fault.Action;

/** Two fans exchange their names while one of them is dead. */
class SwappedTrendsTest {
    private static final String POINTS = "b1/a,speed,actuator,number,,10,\nb1/b,speed,actuator,number,,10,\n";

    private final EditedCampus site = new EditedCampus(POINTS, "");

    @Test
    @KnownBug(name = "swapped-names-swap-trend-gaps", failsWith = "the working fan's trend")
    void theGapGoesWithTheDeadFan() {
        long sinceUs = site.clock.wallUs();
        site.device("b1/b", Action.KILL, true);
        site.submit("b1", Urgency.NORMAL, "put b1/b (\"speed\", 20)");
        site.pass(10);
        site.apply(POINTS, "", Map.of("b1/a", "b1/b", "b1/b", "b1/a"));
        site.pass(5);
        site.commit("put b1/b (\"speed\", 70)");
        site.pass(10);

        assertThat(site.tuples("b1/health")).contains("(\"b1/a\", \"silent\")", "(\"b1/b\", \"ok\")");
        assertThat(trend("b1/b.speed", sinceUs)).as("the working fan's trend").endsWith("70");
        assertThat(trend("b1/a.speed", sinceUs)).as("the dead fan's trend").endsWith("gap");
    }

    private List<String> trend(String name, long sinceUs) {
        TrendQuery.Builder query = TrendQuery.newBuilder().setName(name).setSinceUs(sinceUs);
        return site.ask("b1", ShardRequest.newBuilder().setTrend(query)).getTrend().getSeries(0).getRowsList().stream()
                .map(row -> row.hasValue() ? Protos.value(row.getValue()).toString() : "gap")
                .toList();
    }
}
