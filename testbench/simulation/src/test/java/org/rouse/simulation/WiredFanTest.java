package org.rouse.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.coordinator.recovery.RecoveryOrders;
import org.rouse.hardware.MemoryFlash;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.HandBack;
import org.rouse.messages.proto.Inspect;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.PartState;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.Recall;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Urgency;
import org.rouse.record.FaultLine.Target;
import org.rouse.scenario.Fault.Action;
import org.rouse.site.SiteFiles;
import org.rouse.tuples.Value;

/** A fan on Modbus and a damper on the radio, under one gateway that has a backup. */
class WiredFanTest {
    private static final String FAN = "b1/fan";
    private static final String BOTH = "put b1/fan (\"speed\", 80); put b1/damper (\"position\", 100)";
    private static final Map<String, String> FILES = Map.of(
            "gateways.csv", "gateway,backup\nb1/gw,b1/spare\nb1/spare,\n",
            "devices.csv", """
            device,gateway,wake_period_s,on_demand,modbus_host
            b1/co2,b1/gw,5,yes,
            b1/damper,b1/gw,5,yes,
            b1/demand,b1/gw,5,yes,
            b1/fan,b1/gw,,,drive.example
            """,
            "points.csv", """
            device,point,role,type,max,initial,register,data_type,scale,word_order
            b1/co2,ppm,sensor,number,,400,,,,
            b1/demand,percent,sensor,number,,0,,,,
            b1/damper,position,actuator,number,100,0,,,,
            b1/fan,speed,actuator,number,100,0,holding 1,,0.1,
            b1/fan,ready,sensor,boolean,,,input 0,bit 2,,
            b1/fan,celsius,sensor,number,,,input 1,float32,,low-first
            """,
            "rules/a.rules", """
            rule purge
            when
              rd b1/co2 ("ppm", > 1000)
              rd b1/fan ("ready", true)
            do
              put b1/fan ("speed", 55.55)
              put b1/damper ("position", 60)
            end
            rule cool-down
            when for 40s
              rd b1/fan ("celsius", 2)
            do
              put b1/damper ("position", 5)
            end
            rule follow
            when
              rd b1/demand ("percent", ?wanted > 0)
            do
              put b1/fan ("speed", ?wanted)
              put b1/damper ("position", ?wanted)
            end
            """);

    private final FakeDrive drive = new FakeDrive();
    private final OperatedCampus site = new OperatedCampus(
            SiteFiles.of(FILES), Instant.parse("2027-01-04T12:00:00Z"), Map.of(), id -> new MemoryFlash());

    @BeforeEach
    void start() {
        SplittableRandom random = new SplittableRandom(1);
        drive.registers.put("INPUT 0", 0b100);
        site.campus.wire((gateway, loop) -> drive.hostAt(gateway, loop, random.split()));
        site.campus.startCoordinators();
        site.pass(3);
        site.await(site.campus.apply(SiteFiles.of(FILES)));
        site.campus.startGateways();
        site.campus.fault(Target.DEVICE, FAN, Action.KILL, true);
        site.campus.powerDevicesOn();
        site.pass(15);
        assertThat(drive.writes).containsExactly("b1/gw HOLDING 1 [0]");
        drive.writes.clear();
    }

    @Test
    void oneRuleMovesTheWiredFanAndTheWirelessDamper() {
        site.sample("b1/co2", "ppm", Value.of(1200));

        assertThat(drive.writes).containsExactly("b1/gw HOLDING 1 [556]");
        assertThat(site.moves("b1/damper")).containsExactly("(\"position\", 60)");
        assertThat(alarms()).isEmpty();
    }

    @Test
    void aHoldOnTheWiredFanKeepsTheDamperShutUntilASafetyPutEndsIt() {
        site.submit("b1", Urgency.COMFORT, "hold b1/fan (\"speed\", 10)");
        site.submit("b1", Urgency.MANUAL, "hold b1/fan (\"speed\", 20) for 55s");
        site.pass(3);
        assertThat(decide(BOTH).getDetail()).contains("the manual hold of client");
        assertThat(site.moves("b1/damper")).isEmpty();
        drive.writes.clear();

        site.submit("b1", Urgency.SAFETY, BOTH);
        site.pass(70);

        assertThat(drive.writes).containsExactly("b1/gw HOLDING 1 [800]");
        assertThat(site.moves("b1/damper")).containsExactly("(\"position\", 100)");
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 25})
    void aWiredFanThatHearsLateNeverRunsOnBehindTheDamperThatIsHeldWithIt(int lateS) {
        site.campus.fault(Target.DEVICE, "b1/damper", Action.JAM, true);
        CompletableFuture<ShardReply> answer =
                send("may end apart; hold b1/damper (\"position\", 100) for 15s; hold b1/fan (\"speed\", 80) for 15s");
        site.clock.advance(400_000);
        drive.answers = false;
        site.campus.fault(Target.DEVICE, "b1/damper", Action.JAM, false);
        site.await(answer);
        drive.writes.clear();

        for (int second = 1; second <= 45; second++) {
            site.pass(1);
            drive.answers = second >= lateS;
            assertThat(second < 16 || drive.holding(1) == 0)
                    .as("the fan is off at %d s", second)
                    .isTrue();
        }

        assertThat(drive.writes.contains("b1/gw HOLDING 1 [800]")).isEqualTo(lateS < 15);
        assertThat(fansPart()).isEqualTo(lateS < 15 ? PartState.State.APPLIED : PartState.State.DROPPED);
        assertThat(alarms().contains("dropped")).isEqualTo(lateS >= 15);
    }

    @ParameterizedTest
    @ValueSource(ints = {30, 60})
    void aTimerBeginsAgainWhenTheDriveHasBeenSilent(int silentSeconds) {
        drive.registers.put("INPUT 2", Float.floatToIntBits(2) >>> 16);
        site.pass(3);
        drive.answers = false;
        site.pass(silentSeconds);
        drive.answers = true;
        site.pass(38);
        assertThat(site.moves("b1/damper")).isEmpty();

        site.pass(10);
        assertThat(site.moves("b1/damper")).containsExactly("(\"position\", 5)");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTimerBeginsAgainWhenTheDriveHasRefusedToBeReadOrItsGatewayHasHung(boolean hangs) {
        drive.registers.put("INPUT 2", Float.floatToIntBits(2) >>> 16);
        site.pass(3);
        drive.refusesReads = !hangs;
        if (hangs) {
            site.campus.fault(Target.GATEWAY, "b1/gw", Action.PAUSE, true);
        }
        site.pass(8);
        drive.refusesReads = false;
        if (hangs) {
            site.campus.fault(Target.GATEWAY, "b1/gw", Action.PAUSE, false);
        }
        site.pass(38);
        assertThat(site.moves("b1/damper")).isEmpty();

        site.pass(20);
        assertThat(site.moves("b1/damper")).containsExactly("(\"position\", 5)");
    }

    @Test
    void aTimerBeginsAgainWhenTheGatewayHasHungInTheMiddleOfASurvey() {
        drive.registers.put("INPUT 2", Float.floatToIntBits(2) >>> 16);
        site.pass(3);
        drive.readsUs.clear();
        while (drive.readsUs.isEmpty()) {
            site.clock.advance(100);
        }
        site.campus.fault(Target.GATEWAY, "b1/gw", Action.PAUSE, true);
        site.clock.advance(3_500_000);
        site.campus.fault(Target.GATEWAY, "b1/gw", Action.PAUSE, false);
        site.pass(38);

        assertThat(site.moves("b1/damper")).isEmpty();
    }

    @Test
    void aTimerOutlastsADriveThatRefusesOneReadingNowAndThen() {
        drive.registers.put("INPUT 2", Float.floatToIntBits(2) >>> 16);
        for (int times = 0; times < 7; times++) {
            site.pass(4);
            drive.refusesReads = true;
            site.pass(1);
            drive.refusesReads = false;
        }
        site.pass(8);

        assertThat(site.moves("b1/damper")).containsExactly("(\"position\", 5)");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBriefHoldLastsItsTimeThroughARestartOfTheGatewayOrAnEditThatKeepsTheMapping(boolean edits) {
        site.await(send("hold b1/fan (\"speed\", 20) for 55s"));
        site.pass(3);
        if (edits) {
            Map<String, String> edited = new HashMap<>(FILES);
            edited.put(
                    "points.csv",
                    String.valueOf(FILES.get("points.csv"))
                            .replace("\n", ",\n")
                            .replace("word_order,", "word_order,deadband")
                            .replace("low-first,", "low-first,0.5"));
            site.await(site.campus.apply(SiteFiles.of(edited)));
            site.pass(42);
        } else {
            restartGateway();
        }
        site.pass(7);
        assertThat(drive.holding(1)).isEqualTo(200);
        assertThat(site.ask(
                                "b1",
                                ShardRequest.newBuilder()
                                        .setInspect(Inspect.newBuilder()
                                                .setView(Inspect.View.HOLDS)
                                                .setLimit(9)))
                        .getInspection()
                        .getHoldsList())
                .hasSize(1);

        site.pass(5);
        assertThat(drive.writes).containsExactly("b1/gw HOLDING 1 [200]", "b1/gw HOLDING 1 [0]");
    }

    @Test
    void theDriveIsWrittenTheNewerValueThatItsCommitBrings() {
        changeTheDemandWhileTheDamperIsSlowToVote();
        site.pass(10);

        assertThat(site.moves("b1/damper")).containsExactly("(\"position\", 70)");
        assertThat(drive.writes).containsExactly("b1/gw HOLDING 1 [700]");
    }

    @Test
    void theNewerValueIsStillOwedAfterTheGatewayRestarts() {
        drive.refusesWrites = true;
        changeTheDemandWhileTheDamperIsSlowToVote();
        site.pass(3);
        assertThat(drive.holding(1)).isZero();

        drive.refusesWrites = false;
        restartGateway();

        assertThat(drive.writes).containsOnly("b1/gw HOLDING 1 [700]");
        assertThat(drive.holding(1)).isEqualTo(700);
        assertThat(alarms()).isEmpty();
    }

    @Test
    void nothingIsWrittenBeforeTheCommitOrAfterAnAbort() {
        site.campus.fault(Target.DEVICE, "b1/damper", Action.KILL, true);

        assertThat(decide(BOTH).getReason()).isEqualTo(Reason.UNREACHABLE);
        assertThat(decide("put b1/fan (\"speed\", -1)").getOutcome()).isNotEqualTo(Outcome.COMMITTED);
        assertThat(drive.writes).isEmpty();
    }

    @Test
    void aDriveThatHasJustDiedIsNotVouchedForAndIsUsedAgainWhenItReturns() {
        drive.answers = false;

        assertThat(decide(BOTH).getReason()).isEqualTo(Reason.UNREACHABLE);
        assertThat(site.moves("b1/damper")).isEmpty();
        assertThat(alarms()).containsExactly("silent");

        drive.answers = true;
        site.pass(5);
        assertThat(alarms()).isEmpty();
        assertThat(decide(BOTH).getOutcome()).isEqualTo(Outcome.COMMITTED);
    }

    @Test
    void aDriveThatAnswersWithAnExceptionIsFaulty() {
        drive.refusesReads = true;

        assertThat(decide(BOTH).getReason()).isEqualTo(Reason.NOK);
        assertThat(alarms()).containsExactly("fault");
    }

    @Test
    void aFaultStandsBesideThePartThatItKeepsOverdue() {
        drive.refusesWrites = true;
        site.await(send(BOTH));
        site.pass(20);

        assertThat(alarms()).containsExactlyInAnyOrder("fault", "overdue");
    }

    @Test
    void aLockedReadingIsPolledOftenAndWithdrawnWhenItChanges() {
        site.campus.fault(Target.DEVICE, "b1/damper", Action.JAM, true);
        CompletableFuture<ShardReply> reply = send("rd b1/fan (\"ready\", true); put b1/damper (\"position\", 1)");
        site.clock.advance(100_000);
        drive.readsUs.clear();
        site.clock.advance(600_000);
        assertThat(drive.readsUs).as("two requests a survey").hasSizeGreaterThanOrEqualTo(4);

        drive.registers.put("INPUT 0", 0);
        site.clock.advance(300_000);
        site.campus.fault(Target.DEVICE, "b1/damper", Action.JAM, false);

        assertThat(site.await(reply).getAnswer().getDecision().getReason()).isEqualTo(Reason.NOK);
        assertThat(site.moves("b1/damper")).isEmpty();
    }

    @Test
    void aCommitIsPendingUntilTheValueIsReadBackFromADriveThatRestarted() {
        drive.afterWrite = () -> {
            drive.registers.remove("HOLDING 1");
            drive.answers = false;
            drive.afterWrite = () -> {};
        };

        assertThat(site.await(send(BOTH)).getAnswer().getDecision().getOutcome())
                .isEqualTo(Outcome.COMMITTED);
        site.pass(8);
        assertThat(fansPart()).isEqualTo(PartState.State.PENDING);

        drive.writes.clear();
        drive.answers = true;
        site.pass(5);
        assertThat(drive.writes)
                .as("no signal tells this restart from a stop at the panel")
                .isEmpty();
        assertThat(fansPart()).isNotEqualTo(PartState.State.APPLIED);
        assertThat(alarms()).contains("override");

        site.ask(
                "b1",
                ShardRequest.newBuilder().setHandBack(HandBack.newBuilder().setDevice(FAN)));
        site.pass(5);
        assertThat(drive.holding(1)).isEqualTo(800);
        assertThat(fansPart()).isEqualTo(PartState.State.APPLIED);
        assertThat(alarms()).isEmpty();
    }

    @Test
    void someoneElsesWriteIsAnOverrideThatNotEvenARestartedGatewayFights() {
        decide(BOTH);
        drive.writes.clear();
        drive.registers.put("HOLDING 1", 123);

        assertThat(decide("put b1/fan (\"speed\", 10)").getReason()).isEqualTo(Reason.NOK);
        restartGateway();
        assertThat(alarms()).containsExactly("override");
        assertThat(drive.writes).isEmpty();

        drive.registers.put("HOLDING 1", 800);
        site.pass(3);
        assertThat(decide("put b1/fan (\"speed\", 10)").getOutcome()).isEqualTo(Outcome.COMMITTED);
    }

    @Test
    void replacingAnOverriddenDriveTakesItBack() {
        decide(BOTH);
        drive.registers.put("HOLDING 1", 123);
        site.pass(3);

        site.await(new RecoveryOrders(site.node()).replace(FAN, 2, "a test"));
        site.pass(10);

        assertThat(drive.holding(1)).isEqualTo(800);
        assertThat(alarms()).isEmpty();
    }

    @Test
    void aValueThatTheDriveWillNotKeepIsWrittenOnceAndNeverShownAsApplied() {
        drive.ceiling = 600;

        site.await(send(BOTH));
        site.pass(20);
        restartGateway();
        assertThat(drive.writes).hasSize(1);
        assertThat(fansPart()).isEqualTo(PartState.State.OVERDUE);
        assertThat(site.tuples("b1/health")).contains("(\"b1/fan\", \"override\")");

        Map<String, String> narrowed = new HashMap<>(FILES);
        narrowed.compute("points.csv", (name, text) -> String.valueOf(text).replace("100,0,holding", "60,0,holding"));
        site.await(site.campus.apply(SiteFiles.of(narrowed)));
        site.pass(10);
        assertThat(fansPart()).isEqualTo(PartState.State.DROPPED);
        assertThat(decide("put b1/fan (\"speed\", 60)").getOutcome()).isEqualTo(Outcome.COMMITTED);
        assertThat(alarms()).containsExactly("dropped", "range");
    }

    @Test
    void aRefusedWriteIsAFaultAndIsTriedUntilItIsTaken() {
        drive.refusesWrites = true;
        site.await(send(BOTH));
        site.pass(5);
        assertThat(alarms()).containsExactly("fault");

        drive.refusesWrites = false;
        site.pass(3);
        assertThat(drive.holding(1)).isEqualTo(800);
        assertThat(fansPart()).isEqualTo(PartState.State.APPLIED);
    }

    static IntStream moments() {
        return IntStream.range(0, 30).map(step -> 4 * step);
    }

    @ParameterizedTest
    @MethodSource("moments")
    void aGatewayThatDiesAtAnyMomentLeavesBothMovedOrNeither(int afterMs) {
        Map<String, String> files = new HashMap<>(FILES);
        files.computeIfPresent("points.csv", (name, text) -> text.replace("word_order", "word_order,in_doubt")
                .replace("0.1,", "0.1,,write"));
        site.await(site.campus.apply(SiteFiles.of(files)));
        site.pass(15);
        dieAfter(afterMs);

        assertBothMovedOrNeither();
    }

    @ParameterizedTest
    @MethodSource("moments")
    void soDoesOneThatWaitsInDoubtOnceItsAlarmHasBeenAnswered(int afterMs) {
        dieAfter(afterMs);
        if (alarms().contains("override")) {
            assertThat(drive.writes).isEmpty();
            assertThat(fansPart()).isNotEqualTo(PartState.State.APPLIED);
            site.ask(
                    "b1",
                    ShardRequest.newBuilder().setHandBack(HandBack.newBuilder().setDevice(FAN)));
            site.pass(5);
        }

        assertBothMovedOrNeither();
    }

    private void dieAfter(int afterMs) {
        var unused = send(BOTH);
        site.clock.advance(afterMs * 1_000L);
        restartGateway();
    }

    private void assertBothMovedOrNeither() {
        boolean committed = site.lookUp("k").getDecision().getOutcome() == Outcome.COMMITTED;
        assertThat(drive.holding(1)).isEqualTo(committed ? 800 : 0);
        assertThat(site.moves("b1/damper")).hasSize(committed ? 1 : 0);
        assertThat(site.lookUp("k").getPartsList()).allMatch(part -> part.getState() == PartState.State.APPLIED);
        assertThat(decide("put b1/fan (\"speed\", 1)").getOutcome()).isEqualTo(Outcome.COMMITTED);
    }

    static IntStream seeds() {
        return IntStream.rangeClosed(1, Integer.getInteger("seeds", 20));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void underAnyMixOfFaultsTheDriveIsWrittenTheCommitsAloneAndInTheirOrder(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        for (int value = 1; value <= 60; value++) {
            String lines = "put b1/fan (\"speed\", %d); put b1/damper (\"position\", %<d)".formatted(value);
            var unused = site.send("b1", "k" + value, Urgency.NORMAL, lines);
            site.clock.advance(random.nextLong(60_000));
            if (random.nextInt(5) == 0) {
                strike(random);
            }
            site.clock.advance(random.nextLong(random.nextBoolean() ? 50_000 : 2_000_000));
        }
        site.pass(90);

        List<String> committed = IntStream.rangeClosed(1, 60)
                .filter(value -> site.lookUp("k" + value).getDecision().getOutcome() == Outcome.COMMITTED)
                .mapToObj(value -> "(\"position\", " + value + ")")
                .toList();
        List<String> written = new ArrayList<>();
        drive.writes.stream()
                .map(write -> write.replaceAll("b1/gw HOLDING 1 \\[(.*)0]", "(\"position\", $1)"))
                .filter(write ->
                        written.isEmpty() || !written.get(written.size() - 1).equals(write))
                .forEach(written::add);
        assertThat(site.moves("b1/damper")).isNotEmpty().containsExactlyInAnyOrderElementsOf(committed);
        assertThat(site.moves("b1/damper")).containsSubsequence(written).endsWith(written.get(written.size() - 1));
        assertThat(alarms()).isEmpty();
    }

    private void strike(SplittableRandom random) {
        long lastsUs = random.nextLong(1_000, 4_000_000);
        String leader = site.campus.leaderOf("b1");
        switch (random.nextInt(5)) {
            case 0 -> harm(Target.GATEWAY, "b1/gw", Action.KILL, lastsUs);
            case 1 -> harm(Target.GATEWAY, "b1/gw", random.nextBoolean() ? Action.PAUSE : Action.ISOLATE, lastsUs);
            case 2 -> harm(Target.COORDINATOR, leader == null ? "coordinator-1" : leader, Action.KILL, lastsUs);
            case 3 -> {
                drive.refusesWrites = true;
                site.clock.after(lastsUs, () -> drive.refusesWrites = false);
            }
            default -> {
                drive.answers = false;
                site.clock.after(lastsUs, () -> drive.answers = true);
            }
        }
    }

    private void harm(Target target, String name, Action action, long lastsUs) {
        site.campus.fault(target, name, action, true);
        site.clock.advance(lastsUs);
        site.campus.fault(target, name, action, false);
    }

    @Test
    void aNewEpochIsComparedWithTheDriveAndResumed() {
        decide(BOTH);
        RecoveryOrders repairs = new RecoveryOrders(site.node());
        int epoch = requireNonNull(
                        site.await(repairs.pause(List.of("b1"), "a test", "")).get("b1"))
                .getPause()
                .getEpoch();
        site.await(repairs.compare(List.of("b1"), true));
        site.pass(20);
        assertThat(requireNonNull(site.await(repairs.compare(List.of("b1"), false))
                                .get("b1"))
                        .getAgreeing())
                .isEqualTo(2);

        site.await(repairs.resume("b1", epoch, "a test"));
        site.pass(20);

        assertThat(drive.writes).containsOnly("b1/gw HOLDING 1 [800]");
        assertThat(decide("put b1/fan (\"speed\", 1)").getOutcome()).isEqualTo(Outcome.COMMITTED);
    }

    @Test
    void theBackupServesTheRadioAndNeverWrites() {
        site.campus.fault(Target.GATEWAY, "b1/gw", Action.KILL, true);
        site.pass(5);

        assertThat(decide(BOTH).getReason()).isEqualTo(Reason.UNREACHABLE);
        assertThat(decide("put b1/damper (\"position\", 5)").getOutcome()).isEqualTo(Outcome.COMMITTED);
        assertThat(drive.writes).isEmpty();
    }

    @Test
    void aGatewayThatLosesItsRadioGoesOnServingTheFan() {
        loseTheRadio();

        assertThat(decide("put b1/fan (\"speed\", 80)").getOutcome()).isEqualTo(Outcome.COMMITTED);
        assertThat(drive.holding(1)).isEqualTo(800);
        assertThat(site.ask("b1", ShardRequest.newBuilder().setStatus(true))
                        .getStatus()
                        .getAlarmsList())
                .extracting(Alarm::getKind)
                .contains("radio");
    }

    @Test
    void theBackupServesTheRadioThatAGatewayWithAFanHasLost() {
        loseTheRadio();

        assertThat(decide("put b1/damper (\"position\", 5)").getOutcome())
                .as("a command over the backup's radio")
                .isEqualTo(Outcome.COMMITTED);
    }

    @Test
    void oneTransactionSpansTheBackupsRadioAndTheGatewaysWireThroughANewLeaderAndTheRadiosReturn() {
        loseTheRadio();
        assertThat(decide(BOTH).getOutcome()).isEqualTo(Outcome.COMMITTED);

        site.campus.fault(Target.COORDINATOR, requireNonNull(site.campus.leaderOf("b1")), Action.KILL, true);
        site.pass(15);
        assertThat(decide(BOTH).getOutcome()).isEqualTo(Outcome.COMMITTED);

        site.campus.setRadioDead("b1/gw", "b1/gw", false);
        site.pass(30);
        assertThat(decide(BOTH).getOutcome()).isEqualTo(Outcome.COMMITTED);
        assertThat(drive.writes).containsOnly("b1/gw HOLDING 1 [800]");
        assertThat(site.ask("b1", ShardRequest.newBuilder().setStatus(true))
                        .getStatus()
                        .getAlarmsList())
                .extracting(Alarm::getKind)
                .doesNotContain("radio", "backup");
    }

    @Test
    void theFanIsOutOfReachOnceAGatewayWithoutARadioDiesToo() {
        loseTheRadio();
        site.campus.fault(Target.GATEWAY, "b1/gw", Action.KILL, true);
        site.pass(5);

        assertThat(decide(BOTH).getReason()).isEqualTo(Reason.UNREACHABLE);
        assertThat(decide("put b1/damper (\"position\", 5)").getOutcome()).isEqualTo(Outcome.COMMITTED);
    }

    private void loseTheRadio() {
        site.campus.setRadioDead("b1/gw", "b1/gw", true);
        var unused = site.send("b1", "first", Urgency.NORMAL, "put b1/damper (\"position\", 1)");
        site.pass(30);
    }

    @Test
    void aGatewayThatLosesItsDiskKeepsTheFansOverrideValueAndHolds() {
        decide(BOTH);
        site.submit("b1", Urgency.MANUAL, "hold b1/fan (\"speed\", 20)");
        drive.disk.clear();
        drive.registers.put("HOLDING 1", 0);

        restartGateway();
        assertThat(drive.holding(1)).isZero();
        assertThat(decide("put b1/fan (\"speed\", 1)").getReason()).isEqualTo(Reason.NOK);

        drive.registers.put("HOLDING 1", 200);
        site.pass(5);
        site.submit("b1", Urgency.MANUAL, "release b1/fan (\"speed\")");
        assertThat(drive.holding(1)).isEqualTo(800);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aGatewayWhoseDiskIsPutBackFromACopyKeepsToTheHoldsThatTheShardHas(boolean released) {
        String hold = "hold b1/fan (\"speed\", 0)";
        if (released) {
            site.submit("b1", Urgency.SAFETY, hold);
        }
        Map<Integer, FakeDrive.Files> copy = new HashMap<>();
        drive.disk.forEach((address, files) -> copy.put(address, files.copy()));
        site.submit("b1", Urgency.SAFETY, released ? "release b1/fan (\"speed\")" : hold);
        drive.disk.putAll(copy);

        restartGateway();

        assertThat(decide("put b1/fan (\"speed\", 70)").getOutcome()).isEqualTo(Outcome.COMMITTED);
        assertThat(drive.holding(1)).isEqualTo(released ? 700 : 0);
    }

    @Test
    void aHungDiskRaisesAnAlarmUntilItReturns() {
        decide(BOTH);
        site.submit("b1", Urgency.MANUAL, "hold b1/fan (\"speed\", 0) for 20s");
        drive.diskHangs = true;
        site.pass(40);
        assertThat(alarms()).containsExactly("silent");

        drive.diskHangs = false;
        site.pass(10);
        assertThat(drive.holding(1)).isEqualTo(800);
        assertThat(alarms()).isEmpty();
    }

    @Test
    void aTimedHoldEndsOnTimeThoughTheDiskHangs() {
        decide(BOTH);
        site.submit("b1", Urgency.MANUAL, "hold b1/fan (\"speed\", 0) for 20s");
        drive.diskHangs = true;
        site.pass(40);

        assertThat(drive.holding(1))
                .as("the register once the hold has run out")
                .isEqualTo(800);
    }

    @Test
    void equipmentWhoseFilesCouldNotBeOpenedServesOnceTheyCan() {
        drive.diskIsFull = true;
        restartGateway();
        drive.diskIsFull = false;
        site.pass(10);

        assertThat(decide(BOTH).getOutcome()).isEqualTo(Outcome.COMMITTED);
        assertThat(drive.holding(1)).isEqualTo(800);
    }

    @Test
    void aTimedHoldEndsWithNoCoordinator() {
        site.submit("b1", Urgency.MANUAL, "hold b1/fan (\"speed\", 20) for 20s");
        site.campus.fault(Target.GATEWAY, "b1/gw", Action.ISOLATE, true);
        assertThat(drive.holding(1)).isEqualTo(200);

        site.pass(16);

        assertThat(drive.holding(1)).isZero();
    }

    @Test
    void aFloatIsReadInItsWordOrderAndOneThatIsNoNumberIsNoReading() {
        drive.registers.putAll(Map.of("INPUT 1", 0x999A, "INPUT 2", 0x41AD));
        site.pass(3);
        assertThat(site.tuples(FAN)).contains("(\"celsius\", 21.7)");

        drive.registers.putAll(Map.of("INPUT 1", 0, "INPUT 2", 0x7FC0));
        site.pass(3);
        assertThat(site.tuples(FAN)).noneMatch(tuple -> tuple.contains("celsius"));
    }

    @Test
    void aWiredFanThatIsStartedAtItsPanelBreaksItsInterlockAndKeepsTheDamperFromShutting() {
        interlockFanAndDamper();
        decide(
                "put b1/damper (\"position\", 50); then; put b1/fan (\"speed\", 80); then; put b1/fan (\"speed\", 0); then; put b1/damper (\"position\", 0)");
        site.pass(3);
        assertThat(site.moves("b1/damper")).hasSize(2);

        drive.registers.put("HOLDING 1", 300);
        site.pass(4);
        assertThat(site.ask("b1", ShardRequest.newBuilder().setStatus(true))
                        .getStatus()
                        .getAlarmsList())
                .anyMatch(alarm -> alarm.getKind().equals("interlock")
                        && alarm.getText().contains("b1/fan stands at (\"speed\", 30)"));
        assertThat(decide("put b1/damper (\"position\", 50)").getOutcome()).isEqualTo(Outcome.COMMITTED);
        assertThat(decide("put b1/damper (\"position\", 0)").getDetail())
                .contains("the interlock choked", "manual override");
    }

    @Test
    void aFanInALaterStageIsStartedOnItsFirstVote() {
        Decision commit = decide("put b1/damper (\"position\", 50); then; put b1/fan (\"speed\", 80)");
        site.pass(1);

        assertThat(drive.writes).containsExactly("b1/gw HOLDING 1 [800]");
        assertThat(site.ask(
                                "b1",
                                ShardRequest.newBuilder()
                                        .setRecall(Recall.newBuilder().setLimit(10)))
                        .getDecisions()
                        .getDecisionsList())
                .filteredOn(Decision::hasFollows)
                .map(followUp -> followUp.getOps(0).getNumber())
                .containsExactly(commit.getOps(1).getNumber());
    }

    @Test
    void aFanThatIsTakenOverAtItsPanelWhileItsStageIsHeldIsLeftAlone() {
        site.campus.fault(Target.DEVICE, "b1/co2", Action.JAM, true);
        var answer = site.send(
                "b1",
                "k",
                Urgency.NORMAL,
                "rd b1/co2 (\"ppm\", _); put b1/damper (\"position\", 50); then; put b1/fan (\"speed\", 80)");
        site.clock.advance(400_000);
        site.campus.fault(Target.DEVICE, "b1/damper", Action.JAM, true);
        site.campus.fault(Target.DEVICE, "b1/co2", Action.JAM, false);
        assertThat(site.await(answer).getAnswer().getDecision().getOutcome()).isEqualTo(Outcome.COMMITTED);

        drive.registers.put("HOLDING 1", 300);
        site.campus.fault(Target.DEVICE, "b1/damper", Action.JAM, false);
        site.pass(10);

        assertThat(site.moves("b1/damper")).hasSize(1);
        assertThat(drive.writes).isEmpty();
    }

    @Test
    void aFanIsNotHandedBackAgainstItsShutDamper() {
        decide("put b1/fan (\"speed\", 80)");
        site.pass(3);
        drive.registers.put("HOLDING 1", 0);
        site.pass(4);
        interlockFanAndDamper();
        site.pass(4);
        ShardRequest.Builder handBack =
                ShardRequest.newBuilder().setHandBack(HandBack.newBuilder().setDevice(FAN));

        String refusal = site.ask("b1", handBack).getMistake();
        site.pass(3);
        assertThat(drive.holding(1)).isZero();
        assertThat(refusal).contains("the interlock choked", "b1/damper stands at");

        decide("put b1/damper (\"position\", 50)");
        site.pass(3);
        site.ask("b1", handBack);
        site.pass(3);
        assertThat(drive.holding(1)).isEqualTo(800);
    }

    private void interlockFanAndDamper() {
        Map<String, String> files = new HashMap<>(FILES);
        files.put("rules/b.rules", "never choked; b1/fan (\"speed\", > 0); b1/damper (\"position\", < 10); end");
        site.await(site.campus.apply(SiteFiles.of(files)));
    }

    private void changeTheDemandWhileTheDamperIsSlowToVote() {
        site.campus.fault(Target.DEVICE, "b1/damper", Action.JAM, true);
        site.stimulate("b1/demand", "percent", Value.of(30));
        site.clock.advance(500_000);
        site.stimulate("b1/demand", "percent", Value.of(70));
        site.clock.advance(500_000);
        site.campus.fault(Target.DEVICE, "b1/damper", Action.JAM, false);
    }

    private void restartGateway() {
        site.campus.fault(Target.GATEWAY, "b1/gw", Action.KILL, true);
        site.pass(2);
        site.campus.fault(Target.GATEWAY, "b1/gw", Action.KILL, false);
        site.pass(40);
    }

    private CompletableFuture<ShardReply> send(String lines) {
        return site.send("b1", "k", Urgency.NORMAL, lines);
    }

    private Decision decide(String lines) {
        return site.submit("b1", Urgency.NORMAL, lines).getDecision();
    }

    private PartState.State fansPart() {
        return site.lookUp("k").getPartsList().stream()
                .filter(part -> part.getDevice().equals(FAN))
                .findFirst()
                .orElseThrow()
                .getState();
    }

    private List<String> alarms() {
        return site.ask("b1", ShardRequest.newBuilder().setStatus(true)).getStatus().getAlarmsList().stream()
                .filter(alarm -> alarm.getSubject().equals(FAN))
                .map(Alarm::getKind)
                .toList();
    }
}
