package org.rouse.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.coordinator.UnavailableException;
import org.rouse.coordinator.recovery.Backups;
import org.rouse.messages.proto.Backup;
import org.rouse.messages.proto.Urgency;
import org.rouse.record.DeviceLine;
import org.rouse.record.FaultLine.Target;
import org.rouse.scenario.Fault.Action;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;
import org.rouse.tuples.Value;
import org.rouse.wire.Frame;
import org.rouse.wire.GatewayRadio;
import org.rouse.wire.HardwareId;
import org.rouse.wire.WakeAddress;

/** Bags and holds belong to a place in the plant, and counters to the hardware, however an edit pairs the two. */
class UnitsTest {
    private static final String FAN = "b1/fan,speed,actuator,number,,0,\n";
    private static final String SPARE = "b1/spare,speed,actuator,number,,0,\n";
    private static final String LAMP = "b2/lamp,on,actuator,number,,0,\n";
    private static final String HOLD = "put b1/fan (\"speed\", 70); hold b1/fan (\"speed\", 1)";

    @Test
    void aNewNameAndCellInOneEditKeepTheBagAndTheHolds() {
        EditedCampus site = new EditedCampus(FAN, "");
        site.commit(HOLD);
        TreeMap<String, String> files =
                new TreeMap<>(EditedCampus.files(FAN.replace("fan", "blower"), "", Map.of("b1/blower", "b1/fan"))
                        .files());
        files.replaceAll((file, rows) -> rows.replace("b1/blower,b1/gw", "b1/blower,b1/gw-2"));
        site.await(site.apply(SiteFiles.of(files), false));

        assertThat(site.tuples("b1/blower")).containsExactly("(\"speed\", 70)");
        assertThat(site.holds()).containsExactly("b1/blower client");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBorrowedUnitIsGivenTheHoldsOfItsNewPlace(boolean lenderGetsAnother) {
        EditedCampus site = new EditedCampus(FAN + SPARE, "");
        site.commit(HOLD + "; put b1/spare (\"speed\", 90)");
        site.apply(lenderGetsAnother ? FAN + SPARE : FAN, "", Map.of("b1/fan", "b1/spare", "b1/spare", "a new one"));
        site.pass(30);

        assertThat(site.holds()).containsExactly("b1/fan client");
        assertThat(site.moves("b1/spare")).endsWith("(\"speed\", 1)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " for 7h"})
    void unitsDoNotChangeNamesUnderAHoldInOneEdit(String time) {
        EditedCampus site = new EditedCampus(FAN + SPARE, "");
        site.commit(HOLD + time);
        Map<String, String> swap = Map.of("b1/fan", "b1/spare", "b1/spare", "b1/fan");
        assertThatThrownBy(() -> site.apply(FAN + SPARE, "", swap))
                .hasMessageContaining("first rename it to a name that is new");

        site.apply(FAN.replace("fan", "interim") + SPARE, "", Map.of("b1/interim", "b1/fan"));
        site.apply(FAN + SPARE, "", swap);
        assertThat(site.holds()).containsExactly("b1/spare client");
    }

    @ParameterizedTest
    @ValueSource(strings = {"b1/blower", "b2/fan"})
    void aWipedUnitThatReturnsUnderAnotherNameRepeatsNoIncarnation(String name) {
        EditedCampus site = new EditedCampus(FAN + LAMP, "");
        site.wipe("b1/fan");
        long before = highestIncarnationHeard(site, () -> site.wipe("b1/fan"));
        site.apply(LAMP, "", Map.of());
        site.device("b1/fan", Action.WIPE, true);
        site.apply(LAMP + FAN.replace("b1/fan", name), "", Map.of(name, "b1/fan"));
        site.pass(1);
        long after = highestIncarnationHeard(site, () -> site.device("b1/fan", Action.WIPE, false));

        assertThat(after).isGreaterThan(before);
        site.commit("put b1/notes (1); put " + name + " (\"speed\", 99)");
    }

    @Test
    void noBackupHasTheNewSiteWithTheOldDevices() {
        EditedCampus site = new EditedCampus(FAN + SPARE, "");
        site.commitBehindTheBackOf(
                "b1/fan", Action.KILL, "b1/spare", "k", "put b1/fan (\"speed\", 1); put b1/spare (\"speed\", 1)");
        var applied = site.apply(EditedCampus.files(SPARE + "b1/spare,token,slot,number,,1,\n", "", Map.of()), true);
        site.passMs(500);
        Backups backups = new Backups(site.node());
        Supplier<Backup> backUp =
                () -> site.await(backups.take(site.clock.wallUs(), page -> CompletableFuture.completedFuture(null)));

        assertThatThrownBy(backUp::get)
                .hasCauseInstanceOf(UnavailableException.class)
                .hasMessageContaining("b1 has yet to install");

        site.await(applied);
        assertThat(backUp.get().getBuildings(0).getDevicesList())
                .singleElement()
                .matches(device -> device.getEntriesCount() == 2);
    }

    @Test
    void recordedFramesMoveNoUnitThatHasGoneToAnotherBuilding() {
        EditedCampus site = new EditedCampus(FAN + LAMP, "");
        List<Frame> heard = new ArrayList<>();
        site.campus.cell(EditedCampus.CELL).overhear((frame, to) -> heard.add(frame));
        for (int speed = 1; speed <= 10; speed++) {
            site.commit("put b1/fan (\"speed\", " + speed + "); rd b1/fan (\"speed\", _)");
        }
        List<Frame> recorded = List.copyOf(heard);
        site.apply(LAMP + FAN.replace("b1/", "b2/"), "", Map.of("b2/fan", "b1/fan"));
        site.pass(30);
        List<String> moves = site.moves("b1/fan");
        assertThat(moves).endsWith("(\"speed\", 0)");

        site.device("b1/fan", Action.KILL, true);
        site.campus.fault(Target.GATEWAY, EditedCampus.CELL, Action.PAUSE, true);
        site.device("b1/fan", Action.KILL, false);
        site.passMs(500);
        GatewayRadio radio = site.campus.cell(EditedCampus.CELL).attach();
        long unit = HardwareId.of("b1/fan");
        for (Frame frame : recorded) {
            radio.wake(0, List.of(new WakeAddress.Device(unit)));
            site.passMs(20);
            radio.send(0, frame, List.of(unit));
            site.passMs(10);
        }

        assertThat(site.moves("b1/fan")).isEqualTo(moves);
    }

    /** Firmware of the previous protocol has only these numbers to tell a recorded frame by. */
    @Test
    void aUnitThatHasGoneToAnotherBuildingGetsNoPartNumberTwice() {
        EditedCampus site = new EditedCampus(FAN + LAMP, "");
        for (int speed = 1; speed <= 3; speed++) {
            site.commit("put b1/fan (\"speed\", " + speed + ")");
        }
        site.apply(LAMP + FAN.replace("b1/", "b2/"), "", Map.of("b2/fan", "b1/fan"));
        site.pass(30);
        site.commit("put b1/notes (1); put b2/fan (\"speed\", 99)");
        site.pass(1);

        assertThat(site.lines(DeviceLine.Event.ACT).map(DeviceLine::number).filter(number -> number > 0))
                .hasSize(4)
                .isSorted()
                .doesNotHaveDuplicates();
    }

    @Test
    void aUnitIsNotServedUntilItsFormerBuildingHasLetItGo() {
        EditedCampus site = new EditedCampus(FAN + LAMP, "");
        site.campus.network().meddle((from, mailbox) -> mailbox.startsWith("shard/") ? List.of() : List.of(0L));
        site.apply(LAMP + FAN.replace("b1/", "b2/"), "", Map.of("b2/fan", "b1/fan"));
        site.wipe("b1/fan");
        String leader = requireNonNull(site.campus.leaderOf("b2"));
        site.campus.fault(Target.COORDINATOR, leader, Action.KILL, true);
        site.pass(3);
        site.campus.fault(Target.COORDINATOR, leader, Action.KILL, false);
        site.pass(20);
        assertThat(site.alarms("b2", "handover")).hasSize(1);
        assertThat(site.lines(DeviceLine.Event.RESTORE)
                        .filter(line -> line.device().equals("b1/fan")))
                .hasSize(1);

        site.delayMessagesBetweenShards(0);
        site.pass(40);
        assertThat(site.alarms("b2", "handover")).isEmpty();
        site.commit("put b1/notes (1); put b2/fan (\"speed\", 5)");
    }

    @Test
    void twoBuildingsExchangeTheirUnits() {
        String points = "b1/bed,call,event,number,,,\nb2/bed,call,event,number,,,\n";
        String rules = """
                rule one; when; get b1/bed ("call", ?n); do; put b1/notes (1, ?n); end
                rule two; when; get b2/bed ("call", ?n); do; put b1/notes (2, ?n); end
                """;
        EditedCampus site = new EditedCampus(points, rules);
        site.sample("b1/bed", "call", Value.of(10));
        site.apply(points, rules, Map.of("b1/bed", "b2/bed", "b2/bed", "b1/bed"));
        site.pass(30);
        site.sample("b1/bed", "call", Value.of(20));
        site.sample("b2/bed", "call", Value.of(30));

        assertThat(site.tuples("b1/notes")).containsExactly("(1, 10)", "(2, 20)", "(1, 30)");
    }

    @Test
    void aUnitWithANarrowerRangeIsGivenNothingOutsideIt() {
        EditedCampus site = new EditedCampus(FAN, "");
        site.submit("b1", Urgency.NORMAL, "put b1/fan (\"speed\", 90); hold b1/fan (\"speed\", 80)");
        SiteFiles narrower = EditedCampus.files(FAN.replace(",,0", ",60,0"), "", Map.of());
        site.await(site.apply(narrower, false));
        site.campus.reinstall(requireNonNull(SiteLoader.load(narrower).device("b1/fan")));
        site.pass(30);
        assertThat(site.moves("b1/fan")).endsWith("(\"speed\", 60)");

        site.commit("release b1/fan (\"speed\")");
        assertThat(site.moves("b1/fan")).endsWith("(\"speed\", 60)");
        assertThat(site.alarms("b1", "range")).hasSize(1);
    }

    @Test
    void aBoardThatIsGivenNewKeysJoinsAlthoughItKeepsItsFlash() {
        ChangingPlant plant = new ChangingPlant(new SplittableRandom(1));
        Runnable fitting = plant.make(ChangingPlant.Edit.REKEY);
        plant.await(plant.campus.apply(plant.files()));
        fitting.run();
        plant.pass(30);

        plant.units.forEach((name, unit) -> {
            plant.submit(name.substring(0, 2), Urgency.NORMAL, "put " + name + " (\"speed\", 5)");
            assertThat(plant.moves(unit)).containsExactly("(\"speed\", 5)");
        });
    }

    /** In the frames of the next minute, whose counters begin with it. */
    private static long highestIncarnationHeard(EditedCampus site, Runnable start) {
        long[] highest = {0};
        site.campus.cell(EditedCampus.CELL).attach().listen(new GatewayRadio.Listener() {
            @Override
            public void received(Frame frame, int hops) {
                if (frame.source() == HardwareId.of("b1/fan")) {
                    highest[0] = Math.max(highest[0], frame.counter() >>> 28);
                }
            }

            @Override
            public void frameSent(long ticket, boolean left, long tookUs) {}

            @Override
            public void callSent(long ticket, boolean left, long tookUs) {}
        });
        start.run();
        site.pass(60);
        return highest[0];
    }
}
