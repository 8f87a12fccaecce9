package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.messages.Release;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.ShardRequest;

class OutdatedGatewayTest {
    private final TestCampus campus = new TestCampus();

    @Test
    void aGatewayFromBeforeTheFirstRollingVersionIsNamedAndGivenNothingUntilItIsUpgraded() {
        campus.gateway("a").restartAs(0);
        campus.pass(500);
        campus.submit("put a/fan (\"v\", 1)");
        campus.pass(15_000);

        assertThat(campus.gateway("a").told).isEmpty();
        assertThat(outdated()).singleElement().asString().contains("a/gw runs release", "until it is upgraded");

        campus.gateway("a").restartAs(Release.FIRST_ROLLING_VERSION);
        campus.pass(500);
        campus.submit("put a/fan (\"v\", 2)");
        campus.pass(2_000);

        assertThat(campus.tuples("a/fan")).containsExactly("(\"v\", 2)");
        assertThat(outdated()).isEmpty();
    }

    private List<String> outdated() {
        return campus.ask("a", ShardRequest.newBuilder().setStatus(true)).get(0).getStatus().getAlarmsList().stream()
                .filter(alarm -> alarm.getKind().equals("outdated"))
                .map(Alarm::getText)
                .toList();
    }
}
