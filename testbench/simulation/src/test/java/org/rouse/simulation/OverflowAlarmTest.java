package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.Acknowledge;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.tuples.Value;

class OverflowAlarmTest {
    private final EditedCampus site = new EditedCampus("b1/button,call,event,number,,,\n", "");

    @Test
    void anOverflowAlarmStaysUntilItIsAcknowledgedAndComesAgainWithTheNextLoss() {
        press(70);
        site.pass(700);
        List<Alarm> raised = site.alarms("b1", "overflow");
        assertThat(raised).singleElement().matches(alarm -> alarm.getId() != 0, "has an id");

        site.ask(
                "b1",
                ShardRequest.newBuilder()
                        .setAcknowledge(
                                Acknowledge.newBuilder().setAlarm(raised.get(0).getId())));
        site.pass(700);
        assertThat(site.alarms("b1", "overflow")).isEmpty();

        press(70);
        site.pass(10);
        assertThat(site.alarms("b1", "overflow")).hasSize(1);
    }

    private void press(int times) {
        for (int press = 0; press < times; press++) {
            site.stimulate("b1/button", "call", Value.of(press));
            site.passMs(100);
        }
    }
}
