package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.messages.proto.Urgency.COMFORT;
import static org.rouse.messages.proto.Urgency.MANUAL;
import static org.rouse.messages.proto.Urgency.NORMAL;
import static org.rouse.messages.proto.Urgency.SAFETY;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.ServiceOrder;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Urgency;
import org.rouse.record.DeviceLine;
import org.rouse.record.FaultLine.Target;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Owners;
import org.rouse.scenario.Fault.Action;

/** A hold that was ended while its device was absent stays ended, and is not in the snapshot that the device gets when it joins. */
class ReleasedHoldsTest {
    private static final String DAMPER = "b1/damper";
    private static final String RELEASE = "release b1/damper (\"open\") as client:ann if able";

    @Test
    void aWipedDeviceDoesNotGetBackAHoldThatWasReleased() {
        EditedCampus site = withAnnsHold(MANUAL);
        site.commit("hold b1/damper (\"open\", 20)");
        site.pass(2);
        kill(site, DAMPER);
        commit(site, MANUAL, RELEASE);

        assertThat(valuesAfterAWipe(site, DAMPER)).contains(open(20)).doesNotContain(open(60));
        assertThat(site.holds()).hasSize(1);
        assertThat(site.alarms("b1", "left-out")).isEmpty();
    }

    @Test
    void aWipedDeviceKeepsAReleasedHoldThatAnInterlockNeeds() {
        EditedCampus site = new EditedCampus(IfAbleTest.POINTS, IfAbleTest.INTERLOCK);
        site.commit("hold b1/fan (\"speed\", 80); then; put b1/damper (\"open\", 100)");
        site.pass(2);
        kill(site, "b1/fan");
        site.commit("release b1/fan (\"speed\") if able");

        assertThat(valuesAfterAWipe(site, "b1/fan")).contains("(\"speed\", 80)");
        assertThat(site.holds()).hasSize(1);
    }

    @Test
    void aHoldThatMeetsTheSameLineOfAnInterlockIsNotNeeded() {
        EditedCampus site = new EditedCampus(IfAbleTest.POINTS, IfAbleTest.INTERLOCK);
        site.commit("put b1/fan (\"speed\", 80); then; hold b1/damper (\"open\", 60) as client:ann");
        site.pass(2);
        kill(site, DAMPER);
        site.commit(RELEASE + "; hold b1/damper (\"open\", 70) if able");

        assertThat(valuesAfterAWipe(site, DAMPER)).contains(open(70)).doesNotContain(open(60));
    }

    @Test
    void aJoinWaitsForAReleaseThatAnotherBuildingMayHaveCommitted(@TempDir Path folder) throws IOException {
        Workshop shop = new Workshop(folder);
        shop.commit("hold b2/valve (\"open\", 1)");
        shop.pass(5);
        shop.ask("b2", outOfService("b2/valve"));
        shop.campus.network().meddle((from, mailbox) -> List.of(mailbox.startsWith("shard/") ? 300_000L : 0L));
        shop.commit("put b1/lamp (\"on\", 1); release b2/valve (\"open\") if able");
        shop.campus.network().meddle((from, mailbox) -> mailbox.startsWith("shard/") ? List.of() : List.of(0L));

        shop.wipe("b2/valve");
        shop.campus.network().meddle((from, mailbox) -> List.of(0L));
        shop.pass(330);

        assertThat(shop.snapshots("b2/valve"))
                .hasSize(2)
                .last()
                .isEqualTo(shop.snapshots("b2/valve").get(0));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                RELEASE + "; put b1/damper (\"open\", 30) if able",
                RELEASE + "; hold b1/damper (\"open\", 30) if able",
                RELEASE + "|hold b1/damper (\"open\", 30) if able",
                "hold b1/damper (\"open\", 30) if able|" + RELEASE,
                RELEASE + "|hold b1/damper (\"open\", 30) as client:ann if able"
            })
    void aWipedDeviceGoesStraightToWhereItsOwedCommandsLeaveIt(String commits) {
        EditedCampus site = withAnnsHold(NORMAL);
        kill(site, DAMPER);
        Stream.of(commits.split("\\|")).forEach(site::commit);

        List<String> values = valuesAfterAWipe(site, DAMPER);

        assertThat(values).doesNotContain(open(60));
        assertThat(values.subList(values.indexOf(open(30)), values.size())).containsOnly(open(30));
        assertThat(site.holds()).hasSize(commits.contains("hold") ? 1 : 0);
        assertThat(site.alarms("b1", "left-out")).isEmpty();
    }

    @Test
    void aWipedDeviceDoesNotGetAHoldThatASafetyPutHasEnded() {
        EditedCampus site = withAnnsHold(MANUAL);
        kill(site, DAMPER);
        commit(site, SAFETY, "put b1/damper (\"open\", 7) if able");

        assertThat(valuesAfterAWipe(site, DAMPER)).containsOnly(open(7));
    }

    @Test
    void aHoldThatASafetyPutHasEndedStaysEndedAfterItsReset() {
        EditedCampus site = withAnnsHold(MANUAL);
        kill(site, DAMPER);
        Decision stop = commit(site, SAFETY, "put b1/damper (\"open\", 7) if able");
        site.commit("resets " + Protos.text(stop.getTxn()) + "\nput b1/damper (\"open\", 30) if able");

        revive(site, DAMPER);

        assertThat(site.holds()).isEmpty();
        assertThat(site.moves(DAMPER)).containsExactly(open(60), open(30));
    }

    @Test
    void aDeviceThatIsReplacedOutOfServiceGetsTheOwedHoldAloneOnceItIsPutBack() {
        EditedCampus site = withAnnsHold(NORMAL);
        site.ask("b1", outOfService(DAMPER));
        site.commit(RELEASE + "; hold b1/damper (\"open\", 30) if able");
        long joins = site.lines(DeviceLine.Event.RESTORE).count();

        site.wipe(DAMPER);
        site.pass(200);
        assertThat(site.lines(DeviceLine.Event.RESTORE).count()).isEqualTo(joins);
        site.pass(120);

        assertThat(site.lines(DeviceLine.Event.RESTORE).skip(joins))
                .singleElement()
                .satisfies(snapshot -> assertThat(snapshot.held())
                        .extracting(entry -> entry.tuple().toString())
                        .containsExactly(open(0), open(30)));
        assertThat(site.moves(DAMPER)).containsExactly(open(60), open(30));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeviceThatIsWipedInAPauseDoesNotGetTheHoldBack(boolean isOutOfService, @TempDir Path folder)
            throws IOException {
        Workshop shop = new Workshop(folder);
        shop.commit("hold b1/fan (\"speed\", 60)");
        shop.pass(2);
        shop.campus.fault(Target.DEVICE, "b1/fan", Action.JAM, true);
        if (isOutOfService) {
            shop.ask("b1", outOfService("b1/fan"));
        }
        shop.commit("release b1/fan (\"speed\") if able");
        shop.restore(shop.backUp());
        shop.campus.fault(Target.DEVICE, "b1/fan", Action.JAM, false);
        shop.wipe("b1/fan");
        int joins = shop.snapshots("b1/fan").size();

        shop.resume();
        assertThat(shop.snapshots("b1/fan")).hasSize(isOutOfService ? joins : joins + 1);
        shop.pass(400);

        assertThat(shop.snapshots("b1/fan").get(joins)).hasSize(1);
        assertThat(shop.holds()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"", "; put b1/ward/fan-1 (\"speed\", 30) if able", "; hold b1/ward/fan-1 (\"speed\", 30) if able"
            })
    void theChecksAcceptASnapshotThatHasCarriedOutARelease(String more, @TempDir Path folder) throws IOException {
        String rules = """
                rule on; when; get b1/ward/reader ("badge", 1); do; hold b1/ward/fan-1 ("speed", 60); end
                rule off; when; get b1/ward/reader ("badge", 2); do; release b1/ward/fan-1 ("speed") as on if able%s; end
                """.formatted(more);

        Ward ward = new Ward(folder, rules, "1000,b1/ward/reader,badge,1\n6000,b1/ward/reader,badge,2\n", """
                duration: 90s
                faults:
                  - {at: 4s, do: jam, target: device b1/ward/fan-1, for: 25s}
                  - {at: 20s, do: wipe, target: device b1/ward/fan-1, for: 5s}
                """);

        assertThat(ward.commits("off").get(0).ops()).anyMatch(RecordedOp::isOwed);
    }

    @Test
    void theChecksAcceptTheEndOfAHoldAfterAReset(@TempDir Path folder) throws IOException {
        String rules = """
                rule on; when; get b1/ward/reader ("badge", 1); do; hold b1/ward/fan-1 ("speed", 60); end
                rule stop; priority safety; when; get b1/ward/reader ("badge", 2); do; put b1/ward/fan-1 ("speed", 7) if able; end
                rule go; resets stop; when; get b1/ward/reader ("badge", 3); do; put b1/ward/fan-1 ("speed", 30) if able; end
                """;

        Ward ward = new Ward(
                folder,
                rules,
                "1000,b1/ward/reader,badge,1\n6000,b1/ward/reader,badge,2\n25000,b1/ward/reader,badge,3\n",
                "duration: 90s\nfaults: [{at: 4s, do: jam, target: device b1/ward/fan-1, for: 35s}]\n");

        assertThat(ward.commits(Owners.TIME_IS_UP)).hasSize(1);
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("rouse.released.seeds", 12));
    }

    /** The fan is there all along, and gets the same commands. Each has a value of its own. */
    @ParameterizedTest
    @MethodSource("seeds")
    void anAbsentDeviceEndsAsItsTwinThatMissedNothing(long seed) {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        EditedCampus site = new EditedCampus(IfAbleTest.POINTS, "");
        Twins twins = new Twins(site, random);
        twins.command(random.nextInt(5) + 1);
        kill(site, DAMPER);
        twins.command(random.nextInt(8) + 1);
        List<String> ended = twins.endedHolds();
        String before = twins.position(DAMPER);
        int moves = site.moves(DAMPER).size();

        if (random.nextBoolean()) {
            assertThat(valuesAfterAWipe(site, DAMPER)).as(twins.toString()).noneMatch(ended::contains);
        } else {
            revive(site, DAMPER);
        }

        assertThat(site.moves(DAMPER).stream()
                        .skip(moves)
                        .map(move -> move.replaceAll("\\D", ""))
                        .dropWhile(before::equals))
                .as(twins.toString())
                .isSubsetOf(twins.topValues());
        assertThat(holders(site, DAMPER)).as(twins.toString()).isEqualTo(holders(site, "b1/fan"));
        assertThat(twins.position(DAMPER)).as(twins.toString()).isEqualTo(twins.position("b1/fan"));
        assertThat(site.alarms("b1", "left-out")).isEmpty();
    }

    /** Random commands to both, which reset every latch. */
    private static final class Twins {
        private final EditedCampus site;
        private final Random random;
        private final List<String> story = new ArrayList<>();
        private final Map<String, Integer> held = new HashMap<>();
        private final List<Integer> everHeld = new ArrayList<>();
        private String resets = "";

        Twins(EditedCampus site, Random random) {
            this.site = site;
            this.random = random;
        }

        void command(int count) {
            for (int turn = 0; turn < count; turn++) {
                Urgency urgency = List.of(COMFORT, NORMAL, NORMAL, SAFETY).get(random.nextInt(4));
                String owner = random.nextBoolean() ? "client:ann" : "client:bob";
                int value = story.size() + 1;
                int kind = random.nextInt(3);
                String form = List.of(
                                "put %s, " + value + ") under holds if able",
                                "hold %s, " + value + ") as " + owner + " under holds if able",
                                "release %s) as " + owner + " if able")
                        .get(kind);
                story.add(urgency + " " + form);
                Decision decision = commit(
                        site,
                        urgency,
                        (urgency == SAFETY || kind == 2 ? "" : resets) + form.formatted("b1/damper (\"open\"") + "\n"
                                + form.formatted("b1/fan (\"speed\""));
                if (kind == 0 && urgency == SAFETY) {
                    resets = "resets " + Protos.text(decision.getTxn()) + "\n";
                    held.keySet().removeIf(place -> !place.startsWith(SAFETY.name()));
                } else if (kind == 1) {
                    held.put(urgency + owner, value);
                    everHeld.add(value);
                } else if (kind == 2) {
                    held.remove(urgency + owner);
                }
                site.pass(2);
            }
        }

        List<String> endedHolds() {
            return everHeld.stream()
                    .filter(value -> !held.containsValue(value))
                    .map(ReleasedHoldsTest::open)
                    .toList();
        }

        /** The fan's, and those of the other holds of its priority, which show for a moment. */
        List<String> topValues() {
            String top = position("b1/fan");
            List<String> values = new ArrayList<>(List.of(top));
            held.forEach((place, value) -> held.forEach((other, its) -> {
                if (value.toString().equals(top) && other.regionMatches(0, place, 0, place.indexOf("client"))) {
                    values.add(its.toString());
                }
            }));
            return values;
        }

        /** By its last move or snapshot. */
        String position(String device) {
            List<String> moves = site.moves(device);
            return moves.isEmpty() ? "0" : moves.get(moves.size() - 1).replaceAll("\\D", "");
        }

        @Override
        public String toString() {
            return String.join("\n", story);
        }
    }

    private static List<String> holders(EditedCampus site, String device) {
        return site.holds().stream()
                .filter(hold -> hold.startsWith(device + " "))
                .map(hold -> hold.substring(device.length()))
                .sorted()
                .toList();
    }

    private static EditedCampus withAnnsHold(Urgency urgency) {
        EditedCampus site = new EditedCampus(IfAbleTest.POINTS, "");
        commit(site, urgency, "hold b1/damper (\"open\", 60) as client:ann");
        site.pass(2);
        return site;
    }

    private static ShardRequest.Builder outOfService(String device) {
        return ShardRequest.newBuilder()
                .setService(ServiceOrder.newBuilder()
                        .setDevice(device)
                        .setForMs(300_000)
                        .setBy("ann")
                        .setWhy("new motor"));
    }

    /** Those of its snapshot, and its moves since. */
    private static List<String> valuesAfterAWipe(EditedCampus site, String device) {
        int before = site.moves(device).size();
        site.wipe(device);
        revive(site, device);
        DeviceLine snapshot = site.lines(DeviceLine.Event.RESTORE)
                .filter(line -> line.device().equals(device))
                .reduce((earlier, later) -> later)
                .orElseThrow();
        return Stream.concat(
                        snapshot.held().stream().map(entry -> entry.tuple().toString()),
                        site.moves(device).stream().skip(before))
                .toList();
    }

    private static String open(int percent) {
        return "(\"open\", " + percent + ")";
    }

    private static void kill(EditedCampus site, String device) {
        site.device(device, Action.JAM, true);
        String point = device.equals(DAMPER) ? "open" : "speed";
        assertThat(site.submit("b1", NORMAL, "rd " + device + " (\"" + point + "\", _) under holds")
                        .getDecision()
                        .getReason())
                .isEqualTo(Reason.UNREACHABLE);
    }

    private static void revive(EditedCampus site, String device) {
        site.device(device, Action.JAM, false);
        site.pass(60);
    }

    private static Decision commit(EditedCampus site, Urgency urgency, String lines) {
        Decision decision = site.submit("b1", urgency, lines).getDecision();
        assertThat(decision.getOutcome()).as(decision.toString()).isEqualTo(Outcome.COMMITTED);
        return decision;
    }
}
