package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.messages.Protos;
import org.rouse.messages.Release;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.Sample;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.Verb;
import org.rouse.shard.proto.Decided;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.LogEntry;
import org.rouse.shard.proto.Sampled;
import org.rouse.shard.proto.TookOver;
import org.rouse.shard.state.ActuatorHolds;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** A replica reads, at minute 100, a log in which a fan was held for 30 minutes at minute 5. */
class ReplayedHoldTest {
    private static final long MINUTE_US = 60_000_000;

    @Test
    void aHoldThatTheFirstReleaseLoggedDoesNotBeginAgain() {
        assertThat(endsUs(1)).isEqualTo(35 * MINUTE_US);
    }

    @Test
    void version2CountsItFromItsProposalAndAgesItByAnOutage() {
        Fact.Builder outage =
                Fact.newBuilder().setTookOver(TookOver.newBuilder().setOutageUs(2 * MINUTE_US));
        Fact.Builder ranOut = Fact.newBuilder()
                .setSampled(Sampled.newBuilder()
                        .setDevice("a/fan")
                        .setSample(Sample.newBuilder().setNumber(1).setValue(Protos.data(Value.of(7)))));

        assertThat(endsUs(2, outage.build(), ranOut.build())).isEqualTo(33 * MINUTE_US);
    }

    @Test
    void aNewerOneWaitsToBeDated() {
        assertThat(endsUs(Release.NEWEST_VERSION)).isEqualTo(130 * MINUTE_US);
    }

    @Test
    void aNewLeaderWhoseDateIsAheadTakesNothingFromIt() {
        int format = Release.NEWEST_VERSION;
        CommittedState committedState = replay(format);
        long endsUs = endsUs(committedState);

        apply(
                committedState,
                LogEntry.newBuilder()
                        .setFormat(format)
                        .addFacts(Fact.newBuilder()
                                .setTookOver(committedState.clock().takeOver(committedState.clusterVersion())))
                        .build());

        assertThat(endsUs(committedState)).as("the end after the take-over").isEqualTo(endsUs);
    }

    private static void apply(CommittedState committedState, LogEntry entry) {
        committedState.apply(entry, entry.toByteArray());
    }

    private static long endsUs(int format, Fact... later) {
        return endsUs(replay(format, later));
    }

    private static long endsUs(CommittedState committedState) {
        return ActuatorHolds.endsUs(
                committedState.state().device("a/fan").holds().get(0), 100 * MINUTE_US);
    }

    /** The replica's date is a day ahead of the log's. */
    private static CommittedState replay(int format, Fact... later) {
        BuildingPlan.Builder plan = BuildingPlan.newBuilder()
                .setBuilding("a")
                .setVersion(1)
                .addDevices(DeviceSpec.newBuilder()
                        .setName("a/fan")
                        .addPoints(PointSpec.newBuilder().setName("v").setRole(PointSpec.Role.ACTUATOR)));
        Decision.Builder held = Decision.newBuilder()
                .setOutcome(Outcome.COMMITTED)
                .addOps(Op.newBuilder()
                        .setBag("a/fan")
                        .setVerb(Verb.HOLD)
                        .setPriority(Urgency.MANUAL)
                        .setEntry(Protos.data(new Entry(7, Tuple.point("v", Value.of(40)))))
                        .setLastsMs(30 * MINUTE_US / 1_000));
        TestCampus host = new TestCampus();
        CommittedState committedState = new CommittedState("a", host.clock, host);

        apply(
                committedState,
                LogEntry.newBuilder()
                        .setFormat(format)
                        .setWallUs(host.clock.wallUs() - 24 * 60 * MINUTE_US)
                        .addFacts(Fact.newBuilder().setInstalled(plan))
                        .addFacts(Fact.newBuilder()
                                .setDecided(
                                        Decided.newBuilder().setDecision(held).setSteadyUs(5 * MINUTE_US)))
                        .addAllFacts(List.of(later))
                        .build());
        return committedState;
    }
}
