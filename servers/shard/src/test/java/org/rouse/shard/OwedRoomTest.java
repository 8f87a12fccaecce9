package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.messages.proto.Outcome.ABORTED;
import static org.rouse.messages.proto.Outcome.COMMITTED;
import static org.rouse.shard.TestCampus.decision;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.Sample;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.Vote;

/** What a commit promises a device after {@code then} has to be possible when its turn comes. */
class OwedRoomTest {
    private static final String PUT = "put a/slot (\"v\", 1)\n";

    /** After this, a later stage has to ask its devices again. */
    private static final int UNTIL_LET_GO_MS = 3_000;

    private final TestCampus campus = new TestCampus();

    /** A stage is over only on a device that has been heard since it joined. */
    @BeforeEach
    void hearTheDevices() {
        for (String device : List.of("a/fan", "a/lamp", "a/slot")) {
            campus.gateway("a")
                    .send(
                            device,
                            GatewayItem.newBuilder()
                                    .setSample(Sample.newBuilder().setNumber(1).setKind(Sample.Kind.FIT)));
        }
    }

    @Test
    void aLaterStageNeedsRoomThoughTheFirstWritesToTheSameDevice() {
        fillSlotTo(63);

        assertThat(outcome(PUT + "then\n" + PUT)).isEqualTo(ABORTED);
        assertThat(outcome("get a/slot (\"v\", 0)\n" + PUT + "then\n" + PUT)).isEqualTo(COMMITTED);
        assertThat(campus.tuples("a/slot")).hasSize(64);
    }

    @Test
    void nobodyTakesTheRoomThatIsOwedHoweverLongTheStageBeforeLasts() {
        fillSlotTo(62);
        campus.gateway("a").asleep.add("a/fan");
        assertThat(outcome("put a/fan (\"v\", 1)\nthen\n" + PUT)).isEqualTo(COMMITTED);
        campus.pass(30_000);

        assertThat(outcome(PUT)).isEqualTo(COMMITTED);
        assertThat(outcome(PUT)).isEqualTo(ABORTED);
        campus.gateway("a").asleep.clear();
        campus.pass(1_000);
        assertThat(campus.tuples("a/slot")).hasSize(64);
    }

    @Test
    void aFollowUpIsTriedAgainThoughItsDeviceHasSaidThatItsAllowanceIsSpent() {
        campus.allowanceUa = 0.05;
        campus.install();
        TestGateway gateway = campus.gateway("a");
        campus.pass(500);
        gateway.asleep.add("a/fan");
        assertThat(outcome("put a/fan (\"v\", 1)\nthen\nput a/lamp (\"v\", 1)")).isEqualTo(COMMITTED);
        campus.pass(UNTIL_LET_GO_MS);

        gateway.mute.add("a/lamp");
        gateway.asleep.clear();
        campus.pass(900);
        gateway.vote("a/lamp", Vote.newBuilder().setNumber(2).setAnswer(Vote.Answer.BUDGET));
        campus.pass(10);
        assertThat(campus.decisions).extracting(Decision::getReason).contains(Reason.BUDGET);
        gateway.mute.clear();
        campus.pass(5_000);

        assertThat(campus.tuples("a/lamp")).containsExactly("(\"v\", 1)");
    }

    @Test
    void aFollowUpGoesWhileClientsAreRefusedToSpareTheBattery() {
        campus.allowanceUa = 0.05;
        campus.install();
        TestGateway gateway = campus.gateway("a");
        campus.pass(500);
        gateway.mute.add("a/lamp");
        campus.submit("put a/lamp (\"v\", 1)");
        campus.pass(10);
        gateway.vote("a/lamp", Vote.newBuilder().setNumber(1).setAnswer(Vote.Answer.BUDGET));
        campus.pass(10);
        gateway.mute.clear();
        gateway.asleep.add("a/fan");
        assertThat(outcome("put a/lamp (\"v\", 1)\nput a/fan (\"v\", 1)\nthen\nput a/lamp (\"v\", 2)"))
                .as("the last that the ration has room for")
                .isEqualTo(COMMITTED);
        campus.pass(UNTIL_LET_GO_MS);

        gateway.asleep.clear();
        campus.pass(1_000);

        assertThat(campus.tuples("a/lamp")).containsExactly("(\"v\", 2)");
        List<ShardReply> client = campus.submit("put a/lamp (\"v\", 3)");
        campus.pass(300);
        assertThat(decision(client).getReason()).isEqualTo(Reason.BUDGET);
    }

    @Test
    void aFollowUpThatHasOftenFailedIsNotHeldBackForTheBattery() {
        campus.allowanceUa = 0.05;
        campus.install();
        TestGateway gateway = campus.gateway("a");
        campus.pass(500);
        gateway.asleep.add("a/fan");
        assertThat(outcome("put a/fan (\"v\", 1)\nthen\nput a/lamp (\"v\", 1)")).isEqualTo(COMMITTED);
        campus.pass(UNTIL_LET_GO_MS);
        gateway.mute.add("a/lamp");
        gateway.asleep.clear();
        for (int number = 2; number < 8; number++) {
            campus.pass(900);
            gateway.vote("a/lamp", Vote.newBuilder().setNumber(number).setAnswer(Vote.Answer.REFUSED));
        }
        campus.pass(10);
        gateway.mute.clear();
        campus.pass(5_000);

        assertThat(campus.decisions)
                .filteredOn(Decision::hasFollows)
                .extracting(Decision::getReason)
                .filteredOn(Reason.NOK::equals)
                .hasSize(6);
        assertThat(campus.tuples("a/lamp")).containsExactly("(\"v\", 1)");
    }

    private void fillSlotTo(int tuples) {
        for (int held = 1; held < tuples; held++) {
            assertThat(outcome(PUT)).isEqualTo(COMMITTED);
        }
    }

    private Outcome outcome(String lines) {
        List<ShardReply> reply = campus.submit(lines);
        campus.pass(300);
        return decision(reply).getOutcome();
    }
}
