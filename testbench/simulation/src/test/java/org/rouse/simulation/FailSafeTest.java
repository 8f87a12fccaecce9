package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.gateway.Protocol;
import org.rouse.messages.proto.Alarm;
import org.rouse.record.RunRecord;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.ScenarioFolder;
import org.rouse.verification.Verifier;

/** Plays each example with each of its devices dead, and then overridden, from its first second on. */
class FailSafeTest {
    private static final int END_S = 130;

    @TempDir
    Path scratch;

    /** One run. {@code lost} is the device's name within the zone. */
    private record Loss(String lost, OutputTrace plant, List<Alarm> alarms) {
        /** Unless it is the lost device, or one that it needs is, the output stands there. */
        void stands(String device, int level, int second, String... needs) {
            if (!device.equals(lost) && !List.of(needs).contains(lost)) {
                assertThat(plant.at(second).of(device))
                        .as("%s at %d s", device, second)
                        .isEqualTo(level);
            }
        }

        /** A person has been told of a device that a safety rule needs. */
        void isToldIfOneOf(String... devices) {
            if (List.of(devices).contains(lost)) {
                assertThat(alarms).anyMatch(alarm -> alarm.getSubject().endsWith("/" + lost));
            }
        }
    }

    @TestFactory
    Stream<DynamicTest> smokeIsContainedAndCallsAPerson() {
        return losses("smoke-control", "h/floor-3", loss -> {
            loss.stands("supply-fan", 0, 25);
            loss.stands("damper-1", 0, 25);
            loss.stands("damper-2", 0, 25);
            loss.stands("relief", 100, 25);
            loss.stands("extract-fan", 100, 25, "relief");
            loss.plant.always(
                    "the extract fan has a way out", now -> now.of("extract-fan") == 0 || now.of("relief") == 100);
            assertThat(loss.plant.at(29).of("supply-fan")).isLessThanOrEqualTo(60);
            assertThat(loss.alarms).anyMatch(alarm -> alarm.getText().contains("smoke control has started"));
            loss.isToldIfOneOf("smoke-1", "smoke-2", "supply-fan", "damper-1", "damper-2", "relief", "extract-fan");
        });
    }

    @TestFactory
    Stream<DynamicTest> aLabIsPurgedAndItsDampersNeverOpenWithoutTheFan() {
        return losses("lab-purge", "h/lab-1", loss -> {
            int second = loss.lost.equals("co2") ? END_S : 20;
            loss.stands("fan", 80, second);
            loss.stands("damper-a", 100, second, "fan", "airflow");
            loss.stands("damper-b", 100, second, "fan", "airflow");
            loss.plant.always(
                    "the fan runs while a damper is wide open",
                    now -> Math.max(now.of("damper-a"), now.of("damper-b")) < 100 || now.of("fan") == 80);
            loss.isToldIfOneOf("co2", "fan", "airflow", "damper-a", "damper-b");
        });
    }

    @TestFactory
    Stream<DynamicTest> anIsolationRoomStaysNegative() {
        return losses("isolation-room", "h/room-1", loss -> {
            loss.plant.always("the exhaust exceeds the supply", now -> now.of("exhaust") > now.of("supply"));
            loss.stands("exhaust", 95, 20, "switch");
            loss.isToldIfOneOf("switch", "door", "pressure", "exhaust", "supply");
        });
    }

    @TestFactory
    Stream<DynamicTest> aFanThatWorksRuns() {
        return losses("lead-lag", "h/plant-1", loss -> {
            assertThat(loss.plant.at(END_S).of(loss.lost.equals("lead") ? "lag" : "lead"))
                    .isEqualTo(80);
            loss.isToldIfOneOf("lead", "lag");
        });
    }

    @TestFactory
    Stream<DynamicTest> anAirlockNeverUnlocksBothDoorsAndOneStillOpens() {
        return losses("airlock", "h/airlock", loss -> {
            loss.plant.always("a door is locked", now -> now.of("inner/latch") + now.of("outer/latch") < 2);
            assertThat(loss.plant.firings("open")).isNotEmpty();
        });
    }

    @TestFactory
    Stream<DynamicTest> noDoorStaysUnlockedAndTheLimitIsKept() {
        return losses("occupancy", "h/icu", loss -> {
            assertThat(loss.plant.at(12).of("door-1/latch") + loss.plant.at(12).of("door-2/latch"))
                    .isLessThan(2);
            assertThat(loss.plant.at(END_S).of("door-1/latch")
                            + loss.plant.at(END_S).of("door-2/latch"))
                    .isZero();
        });
    }

    @TestFactory
    Stream<DynamicTest> aWardIsNeverDarkAndANurseCallStillLightsIt() {
        return losses("night-schedule", "h/ward-1", loss -> {
            loss.plant.always("there is light", now -> now.of("lights") >= 10);
            loss.stands("lights", 60, 125, "call");
        });
    }

    @TestFactory
    Stream<DynamicTest> noBoostRunsInFrost() {
        return losses("timed-override", "h/theatre-1", loss -> {
            assertThat(loss.plant.at(20).of("fan")).isLessThan(100);
            loss.stands("fan", 0, 20, "frost");
            loss.isToldIfOneOf("frost", "fan");
        });
    }

    @TestFactory
    Stream<DynamicTest> aLeakStopsThePumpWhateverElseIsLost() {
        return losses("pump-and-valve", "h/plant-1", loss -> {
            loss.plant.always("the pump has a way out", now -> now.of("pump") == 0 || now.of("valve") == 100);
            loss.stands("pump", 0, 45, "leak");
        });
    }

    private Stream<DynamicTest> losses(String example, String zone, Consumer<Loss> safe) {
        Scenario shipped = ScenarioFolder.load(OutputTrace.folder(example));
        return shipped.site().devices().stream().flatMap(device -> Stream.of("kill", "override")
                .map(fault -> DynamicTest.dynamicTest(
                        fault + " " + device.name(),
                        () -> safe.accept(play(example, shipped, zone, device.name(), fault)))));
    }

    private Loss play(String example, Scenario shipped, String zone, String device, String fault) throws IOException {
        Path folder = Files.createTempDirectory(scratch, example);
        ScenarioFolder.write(shipped, folder);
        String start = Files.readAllLines(OutputTrace.folder(example).resolve("scenario.yaml")).stream()
                .filter(line -> line.startsWith("start:"))
                .collect(Collectors.joining());
        Files.writeString(
                folder.resolve("scenario.yaml"),
                "%s\nduration: %ds\nfaults: [{at: 1s, do: %s, target: device %s}]\n"
                        .formatted(start, END_S, fault, device));
        Scenario scenario = ScenarioFolder.load(folder);
        List<Alarm> alarms = new ArrayList<>();
        RunRecord record = Simulation.run(scenario, Protocol.WAKE_AWARE, progress -> {}, campus -> campus.loop()
                .after((END_S - 1) * 1_000_000L, () -> campus.shards()
                        .thenAccept(shards -> shards.forEach(shard -> alarms.addAll(shard.getAlarmsList())))
                        .isDone()));
        assertThat(Verifier.verify(scenario, record).violations()).isEmpty();
        return new Loss(device.substring(zone.length() + 1), new OutputTrace(scenario.site(), zone, record), alarms);
    }
}
