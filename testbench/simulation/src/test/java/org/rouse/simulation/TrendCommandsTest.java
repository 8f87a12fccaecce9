package org.rouse.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.TrendQuery;
import org.rouse.messages.proto.TrendRow;
import org.rouse.messages.proto.Urgency;
import org.rouse.record.DeviceLine;
import org.rouse.scenario.Stimulus;
import org.rouse.site.SiteFiles;
import org.rouse.tuples.Value;

/** A trend has each command of its output, also at the edge of a gap and inside one. */
class TrendCommandsTest {
    private static final int OUTAGES = 8;
    private static final int BACKLOG = 3;

    /** Each outage is a little longer than the last, so the radio returns at another distance from the leader's next tick. */
    @Test
    void aBacklogThatCommitsAsTheRadioReturnsIsNotInTheGap(@TempDir Path folder) throws IOException {
        Workshop shop = new Workshop(folder);
        long sinceUs = shop.clock.wallUs();
        for (int outage = 0; outage < OUTAGES; outage++) {
            shop.campus.setRadioDead("b1/gw", "b1/gw", true);
            shop.submit("put b1/lamp (\"on\", 1)");
            shop.pass(30);
            assertThat(shop.tuples("b1/health")).contains("(\"b1/fan\", \"unreachable\")");
            for (int command = 1; command <= BACKLOG; command++) {
                var unused = shop.send("put b1/fan (\"speed\", " + (outage * BACKLOG + command) + ")", Urgency.NORMAL);
            }
            shop.passMs(7L * outage);
            shop.campus.setRadioDead("b1/gw", "b1/gw", false);
            shop.pass(20);
        }

        List<String> done = shop.lines(DeviceLine.Event.ACT)
                .filter(act -> act.device().equals("b1/fan") && act.atUs() > sinceUs)
                .map(act -> requireNonNull(act.tuple()).get(1).toString())
                .toList();
        assertThat(done).hasSize(OUTAGES * BACKLOG);
        assertThat(trend(shop, sinceUs))
                .filteredOn(row -> !row.equals("gap") && !row.endsWith("carried"))
                .containsExactlyElementsOf(done);
    }

    @Test
    void commandsShowInTheGapOfADeviceWithABrokenProbe(@TempDir Path folder) throws IOException {
        Workshop shop = new Workshop(folder);
        SiteFiles withProbe = shop.edited(
                "b1/fan,speed,actuator,number,0,", "b1/fan,speed,actuator,number,0,\nb1/fan,rpm,sensor,number,0,");
        shop.apply(withProbe);
        shop.reinstall(withProbe, "b1/fan");
        long sinceUs = shop.clock.wallUs();
        shop.commit("put b1/fan (\"speed\", 1)");

        sense(shop, Value.of("broken"));
        assertThat(shop.tuples("b1/health")).contains("(\"b1/fan\", \"fault\")");
        IntStream.of(2, 2).forEach(speed -> shop.commit("put b1/fan (\"speed\", " + speed + ")"));
        shop.commit("hold b1/fan (\"speed\", 3)");
        shop.commit("put b1/fan (\"speed\", 4) under holds");
        shop.commit("release b1/fan (\"speed\")");
        sense(shop, Value.of(900));
        shop.commit("put b1/fan (\"speed\", 5)");

        assertThat(trend(shop, sinceUs))
                .containsExactly("0 carried", "1", "gap", "2 instant", "3 instant", "4 instant", "4 carried", "5");
    }

    private static void sense(Workshop shop, Value rpm) {
        shop.campus.cell("b1/gw").devices().stimulate(new Stimulus(1, 0, "b1/fan", "rpm", rpm, List.of()));
        shop.pass(5);
    }

    private static List<String> trend(Workshop shop, long sinceUs) {
        TrendQuery.Builder query =
                TrendQuery.newBuilder().setName("b1/fan.speed").setSinceUs(sinceUs);
        return shop.ask("b1", ShardRequest.newBuilder().setTrend(query)).getTrend().getSeries(0).getRowsList().stream()
                .map(TrendCommandsTest::text)
                .toList();
    }

    private static String text(TrendRow row) {
        return row.hasValue()
                ? Protos.value(row.getValue()) + (row.getCarried() ? " carried" : row.getInstant() ? " instant" : "")
                : "gap";
    }
}
