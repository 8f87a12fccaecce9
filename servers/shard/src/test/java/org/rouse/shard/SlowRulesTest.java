package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.rouse.messages.Figures;
import org.rouse.messages.proto.BatteryRow;
import org.rouse.messages.proto.Inspect;
import org.rouse.messages.proto.Inspect.View;
import org.rouse.messages.proto.Inspection;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.SlowRow;

class SlowRulesTest {
    private final TestCampus campus = new TestCampus(
            "rule purge\nwhen\nrd a/co2 (\"v\", > 10)\ndo\nput a/fan (\"v\", 1)\nthen\nput a/lamp (\"v\", 1)\nend",
            "rule rest\nwhen\nrd a/co2 (\"v\", < 5)\ndo\nput a/fan (\"v\", 0)\nend");
    private final TestGateway gateway = campus.gateway("a");

    @BeforeEach
    void hearTheOutputs() {
        gateway.sample("a/fan", 0);
        gateway.sample("a/lamp", 0);
        campus.pass(100);
    }

    @Test
    void aWaitLastsUntilTheLastStageHasActed() {
        gateway.asleep.add("a/fan");
        gateway.asleep.add("a/lamp");
        gateway.sample("a/co2", 11);
        campus.pass(3_500);
        gateway.asleep.remove("a/fan");
        gateway.mute.add("a/lamp");
        campus.pass(1_000);
        assertThat(inspect(View.WAITS).getWaitsList()).allMatch(row -> row.getBinsCount() == 0);

        gateway.mute.clear();
        gateway.asleep.clear();
        campus.pass(1_000);

        assertThat(inspect(View.WAITS).getWaits(0).getBinsMap()).hasSize(1).allSatisfy((bin, count) -> {
            assertThat(count).isOne();
            assertThat(Figures.endOfBinMs(bin)).isBetween(4_500L, 5_000L);
        });
    }

    @Test
    void theSlowestRuleComesFirstWithTheDeviceThatHeldItUp() {
        purgeWithASlowFan();
        gateway.sample("a/co2", 1);
        campus.pass(1_000);

        List<SlowRow> rows = inspect(View.SLOW).getSlowList();
        assertThat(rows)
                .extracting(SlowRow::getName, SlowRow::getFirings)
                .containsExactly(tuple("purge", 1L), tuple("rest", 1L));
        assertThat(rows.get(0).getMeanMs()).isBetween(700L, 1_000L);
        assertThat(rows.get(0).getDevice()).isEqualTo("a/fan");
        assertThat(rows.get(0).getDeviceShare()).isGreaterThan(0.8);
    }

    @Test
    void theFiguresOutlastAChangeOfLeader() {
        purgeWithASlowFan();
        campus.pass(75_000);
        SlowRow rule = inspect(View.SLOW).getSlow(0);
        List<BatteryRow> drains = inspect(View.BATTERIES).getBatteriesList();

        campus.log("a").electAnother();
        campus.pass(2_000);

        assertThat(inspect(View.SLOW).getSlowList())
                .extracting(SlowRow::getName, SlowRow::getFirings, SlowRow::getWorstMs, SlowRow::getDevice)
                .containsExactly(tuple("purge", 1L, rule.getWorstMs(), "a/fan"));
        assertThat(drains.get(0).getParts()).isPositive();
        assertThat(inspect(View.BATTERIES).getBatteriesList())
                .extracting(row -> row.toBuilder().clearCountedS().build())
                .isEqualTo(drains.stream()
                        .map(row -> row.toBuilder().clearCountedS().build())
                        .toList());
    }

    @Test
    void aFiringIsForgottenWithinTwoDaysOfCounting() {
        purgeWithASlowFan();
        for (int day = 0; day < 3; day++) {
            assertThat(inspect(View.SLOW).getSlowList()).hasSize(1);
            campus.pass(Duration.ofHours(day == 2 ? 1 : 25).toMillis());
            gateway.sample("a/co2", 12 + day);
            campus.pass(75_000);
        }

        assertThat(inspect(View.SLOW).getSlowList()).isEmpty();
    }

    private void purgeWithASlowFan() {
        gateway.mute.add("a/fan");
        gateway.sample("a/co2", 11);
        campus.pass(700);
        gateway.mute.clear();
        campus.pass(1_000);
    }

    private Inspection inspect(View view) {
        List<ShardReply> reply = campus.ask(
                "a",
                ShardRequest.newBuilder()
                        .setInspect(Inspect.newBuilder().setView(view).setLimit(10)));
        campus.pass(20);
        return reply.get(0).getInspection();
    }
}
