package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.knownbugs.KnownBug;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.PartState;
import org.rouse.messages.proto.Sample;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Urgency;
import org.rouse.tuples.Value;

/** What a leader of this release gets right although it must log in the terms of cluster version 2. */
class MidUpgradeTest {
    private final TestCampus campus =
            new TestCampus(0, 0, 2, "rule enter; when; get a/reader (\"v\", _); do; put a/store (1); end");

    @Test
    void aWrongDateEndsNoHold() {
        holdThroughAnOutage();
        campus.pass(100_000);
        assertThat(campus.gateway("a").told).containsOnlyOnce("commit a/fan");

        campus.pass(25_000);
        assertThat(campus.gateway("a").told).filteredOn("commit a/fan"::equals).hasSize(2);
    }

    @Test
    void eventsThatNobodyHasTimedExpireAllTheSame() {
        holdThroughAnOutage();

        for (int number = 1; number <= 2; number++) {
            campus.gateway("a")
                    .send("a/reader", event(number, Sample.newBuilder().setAfterPreviousMs(100)));
            campus.pass(2_000);
        }

        assertThat(campus.tuples("a/reader")).isEmpty();
        assertThat(campus.outcomes("enter")).doesNotContain(Outcome.COMMITTED);
    }

    @Test
    void anEventThatItsDeviceHasTimedIsKept() {
        campus.install();
        holdThroughAnOutage();

        campus.gateway("a").send("a/reader", event(1, Sample.newBuilder().setAgeMs(100)));
        campus.pass(2_000);

        assertThat(campus.tuples("a/reader")).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void aWipedDevicesPartIsPendingUntilItHasItsSnapshot(String home) {
        wipeWithAPartPending(home);
        assertThat(stateOfThePart(home)).isEqualTo(PartState.State.PENDING);

        campus.gateway("a")
                .send(
                        "a/fan",
                        GatewayItem.newBuilder()
                                .setIncarnation(2)
                                .setSample(Sample.newBuilder().setNumber(1).setKind(Sample.Kind.FIT)));
        campus.pass(3_000);

        assertThat(stateOfThePart(home)).isEqualTo(PartState.State.APPLIED);
    }

    @Test
    @KnownBug(name = "old-bugs-last-through-an-upgrade", failsWith = "the part under the next leader")
    void andUnderTheNextLeader() {
        wipeWithAPartPending("a");

        campus.log("a").electAnother();
        campus.pass(100);

        assertThat(stateOfThePart("a")).as("the part under the next leader").isEqualTo(PartState.State.PENDING);
    }

    private void holdThroughAnOutage() {
        campus.submit("hold a/fan (\"v\", 7) for 2m");
        campus.pass(1_000);
        campus.suspendedUs = Duration.ofDays(40).toNanos() / 1_000;
        campus.log("a").electAnother();
        campus.pass(1_000);
    }

    private static GatewayItem.Builder event(int number, Sample.Builder sample) {
        return GatewayItem.newBuilder().setSample(sample.setNumber(number).setValue(Protos.data(Value.of(number))));
    }

    private void wipeWithAPartPending(String home) {
        campus.gateway("a").boot("a/fan", 1);
        campus.gateway("a").asleep.add("a/fan");
        campus.submit("k", "put " + home + "/store (1); put a/fan (\"v\", 1)", Urgency.NORMAL);
        campus.pass(500);
        campus.gateway("a").send("a/fan", GatewayItem.newBuilder().setJoin(8));
        campus.pass(3_000);
    }

    private PartState.State stateOfThePart(String home) {
        List<ShardReply> reply = campus.ask(home, ShardRequest.newBuilder().setLookUp("k"));
        campus.pass(10);
        return reply.get(0).getAnswer().getParts(0).getState();
    }
}
