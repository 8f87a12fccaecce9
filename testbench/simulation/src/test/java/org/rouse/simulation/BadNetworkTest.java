package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.gateway.Protocol;
import org.rouse.record.Attempt;
import org.rouse.record.RunRecord;
import org.rouse.scenario.Scenario;
import org.rouse.simulation.play.Play;
import org.rouse.verification.Verifier;
import org.rouse.verification.report.Report;

/** Coordinators that are slow, far or half connected. The lab's readings come at 2, 22 and 42 s of the virtual clock. */
class BadNetworkTest {
    private static final long SECOND_US = 1_000_000;
    private static final String FIVE = "replicas: 5\n";

    @TempDir
    private Path folder;

    @ParameterizedTest
    @ValueSource(ints = {21_000, 21_990, 22_030, 22_060, 22_090})
    void aBuildingWhoseLeaderIsCutFromTheGatewaysIsServedWithinTwoSeconds(int atMs) throws IOException {
        Result played =
                play("faults: [{at: %dms, do: cut, target: leader b1, for: 50s}]\n".formatted(atMs), campus -> {});
        played.servesAllWithinMs(2_000);
        assertThat(played.report.json().at("/lock_ms/max").asDouble()).isLessThan(3_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void gatewaysThatReachOneMemberAreServedThoughTheOtherLinksFailOneWay(boolean mute) throws IOException {
        play(FIVE, campus -> campus.loop().after(21 * SECOND_US, () -> {
                    List<String> unreached = new ArrayList<>(campus.membersOf("b1"));
                    unreached.remove(unreached.stream()
                            .filter(node -> !node.equals(campus.leaderOf("b1")) && !node.equals(campus.leaderOf("b2")))
                            .findFirst()
                            .orElseThrow());
                    for (String node : unreached) {
                        for (String gateway : List.of("b1/gw", "b2/gw")) {
                            campus.network().cut(mute ? gateway : node, mute ? node : gateway, true);
                        }
                    }
                }))
                .servesAllWithinMs(2_000);
    }

    @Test
    void twoHalvesElectThroughTheOneNodeBetweenThemThoughItHasJustRestarted() throws IOException {
        String restart = "faults: [{at: 18s, do: kill, target: coordinator 3, for: 2s}]\n";
        play(FIVE + restart, campus -> campus.loop().after(10 * SECOND_US, () -> {
                    for (String left : List.of("coordinator-1", "coordinator-2")) {
                        for (String right : List.of("coordinator-4", "coordinator-5")) {
                            campus.network().cut(left, right, true);
                            campus.network().cut(right, left, true);
                        }
                    }
                }))
                .servesAllWithinMs(1_000);
    }

    @Test
    void leadershipLeavesAStarvedNodeAndStaysAwayAfterwards() throws IOException {
        List<String> leaders = new ArrayList<>();
        play(FIVE + "faults: [{at: 10s, do: slow, target: leader b1, for: 5s}]\n", campus -> {
                    for (long atS : List.of(9, 12, 44)) {
                        campus.loop().after(atS * SECOND_US, () -> leaders.add(campus.leaderOf("b1")));
                    }
                })
                .servesAllWithinMs(1_000);
        assertThat(leaders.get(1)).isNotNull().isNotEqualTo(leaders.get(0)).isEqualTo(leaders.get(2));
    }

    @Test
    void aNodeThatIsRestingInheritsNothingFromALostLeader() throws IOException {
        for (int resting = 1; resting <= 5; resting++) {
            String node = Play.coordinator(resting);
            List<String> heirs = new ArrayList<>();
            String faults =
                    "faults: [{at: 5s, do: slow, target: coordinator %d, for: 3s}, {at: 35s, do: kill, target: leader b1}]\n";
            play(FIVE + faults.formatted(resting), campus -> {
                for (long atUs = 35 * SECOND_US; atUs < 36 * SECOND_US; atUs += 5_000) {
                    campus.loop().after(atUs, () -> heirs.add(campus.leaderOf("b1")));
                }
            });
            assertThat(heirs).doesNotContain(node).last().isNotNull();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "faults: [{at: 5s, do: slow, target: coordinators}]",
                "faults: [{at: 5s, do: slow, target: coordinators}, {at: 9s, do: pause, target: leader b1, for: 2s}]",
                "faults: [{at: 5s, do: slow-disk, target: coordinators}]",
                "wire_loss: 0.2",
                "wire_delay: 350ms"
            })
    void troubleThatAllShareChangesNoLeader(String trouble) throws IOException {
        Result played = play(FIVE + trouble + "\n", campus -> {});
        assertThat(played.record.transactions())
                .filteredOn(attempt -> attempt.home().equals("b1") && attempt.decidedUs() > 0)
                .extracting(Attempt::term)
                .hasSizeGreaterThan(2)
                .satisfies(terms -> assertThat(Set.copyOf(terms)).hasSize(1));
    }

    @Test
    void aLeaderWhoseLinksKeepStallingWaitsOutALongerStall() throws IOException {
        List<String> leaders = new ArrayList<>();
        play(FIVE, campus -> {
            for (long atS : List.of(10, 12, 14, 16)) {
                campus.loop().after(atS * SECOND_US, () -> muteFollowers(campus, atS < 16 ? 280_000 : 3 * SECOND_US));
            }
            for (long atUs = 9 * SECOND_US; atUs < 21 * SECOND_US; atUs += 50_000) {
                campus.loop().after(atUs, () -> leaders.add(campus.leaderOf("b1")));
            }
        });
        assertThat(leaders).doesNotContainNull().containsOnly(leaders.get(0));
    }

    @Test
    void followersThatWereCutOffInTurnDoNotWaitLongerForALeaderThatFallsSilent() throws IOException {
        List<String> leaders = new ArrayList<>();
        play("faults: [{at: 20s, do: pause, target: leader b1, for: 10s}]\n", campus -> {
            for (int turn = 0; turn < 6; turn++) {
                int index = turn % 2;
                campus.loop().after(4 * SECOND_US + turn * 2_500_000L, () -> {
                    List<String> followers = new ArrayList<>(campus.membersOf("b1"));
                    followers.remove(campus.leaderOf("b1"));
                    cutOff(campus, followers.get(index), true);
                    campus.loop().after(2 * SECOND_US, () -> cutOff(campus, followers.get(index), false));
                });
            }
            campus.loop().after(19_900_000, () -> leaders.add(campus.leaderOf("b1")));
            campus.loop().after(21 * SECOND_US, () -> leaders.add(campus.leaderOf("b1")));
        });
        assertThat(leaders).doesNotContainNull().doesNotHaveDuplicates();
    }

    @Test
    void aFarLeaderThatFallsSilentIsReplaced() throws IOException {
        List<String> leaders = new ArrayList<>();
        play(FIVE + "wire_delay: 350ms\nfaults: [{at: 10s, do: pause, target: leader b1, for: 10s}]\n", campus -> {
            campus.loop().after(9 * SECOND_US, () -> leaders.add(campus.leaderOf("b1")));
            campus.loop().after(16 * SECOND_US, () -> leaders.add(campus.leaderOf("b1")));
        });
        assertThat(leaders).doesNotContainNull().doesNotHaveDuplicates();
    }

    private static void cutOff(SimulatedCampus campus, String node, boolean begins) {
        for (String other : campus.membersOf("b1")) {
            campus.network().cut(node, other, begins && !other.equals(node));
            campus.network().cut(other, node, begins && !other.equals(node));
        }
    }

    private static void muteFollowers(SimulatedCampus campus, long forUs) {
        String leader = Objects.requireNonNull(campus.leaderOf("b1"));
        for (String node : campus.membersOf("b1")) {
            campus.network().cut(node, leader, !node.equals(leader));
            campus.loop().after(forUs, () -> campus.network().cut(node, leader, false));
        }
    }

    private Result play(String settings, Consumer<SimulatedCampus> atZero) throws IOException {
        Scenario scenario = Scenarios.lab(folder, settings, "");
        RunRecord record = Simulation.run(scenario, Protocol.WAKE_AWARE, progress -> {}, atZero);
        Report report = Verifier.verify(scenario, record);
        assertThat(report.violations()).isEmpty();
        return new Result(record, report);
    }

    private record Result(RunRecord record, Report report) {
        void servesAllWithinMs(double mostMs) {
            assertThat(report.json().get("served").asInt()).isEqualTo(3);
            assertThat(report.json().at("/wait_ms/max").asDouble()).isLessThan(mostMs);
        }
    }
}
