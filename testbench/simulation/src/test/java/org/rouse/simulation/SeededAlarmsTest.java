package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.AlarmIds;
import org.rouse.messages.proto.Acknowledge;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.scenario.Fault;
import org.rouse.site.SiteFiles;
import org.rouse.wire.HardwareId;

/**
 * A model pager that knows only what the room is like, under random readings, acknowledgements, edits and faults. Each true cause has an active
 * alarm and no other has. An id is never used again, so an alarm that keeps its id was not cleared meanwhile.
 */
class SeededAlarmsTest {
    private static final int BROKEN = 9_999;
    private static final List<Integer> READINGS = List.of(400, 900, 950, 100, 210, BROKEN);
    private static final String RULES = """
            bag b1/notes
            rule line; when; rd b1/co2 ("ppm", ?ppm > 800); do; alarm "stuffy at", measured ?ppm; end
            rule worst; when; if max of b1/co* ("ppm") > 800; do; put b1/notes (1); alarm "some room is stuffy"; end
            """;

    private enum Cause {
        TOO_HIGH("above 800"),
        TOO_LOW("below 200"),
        RULE("stuffy at"),
        RULE_ON_AN_AGGREGATE("some room is stuffy"),
        FIRST_PROBE("no reading of ppm:"),
        SECOND_PROBE("no reading of temp:");

        final String words;

        Cause(String words) {
            this.words = words;
        }
    }

    private final Workshop shop;
    private final Map<Cause, Alarm> paged = new EnumMap<>(Cause.class);
    private final List<String> story = new ArrayList<>();
    private int lastGoodPpm = 400;

    /** An aggregate leaves out a device with any broken probe. */
    private int lastCountedPpm = 400;

    private boolean isFirstBroken;
    private boolean isSecondBroken;

    SeededAlarmsTest(@TempDir Path folder) throws IOException {
        shop = new Workshop(folder);
        SiteFiles files = site("nurses");
        shop.apply(files);
        shop.reinstall(files, "b1/co2");
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("rouse.alarms.seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void eachTrueCauseHasAnAlarmThatIsNotClearedWhileItLasts(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        boolean wasRestored = false;
        for (int step = 0; step < 24; step++) {
            int draw = random.nextInt(13);
            boolean wasBlind = isFirstBroken;
            wasRestored |= draw == 5;
            boolean wasLeftOut = isFirstBroken || isSecondBroken || draw == 0;
            story.add("draw " + draw);
            switch (draw) {
                case 0 -> shop.withoutGateways(() -> shop.pass(90));
                case 1 -> shop.restartLeaderOf("b1");
                case 2 -> shop.loseCoordinators(Fault.Action.KILL);
                case 3 -> shop.apply(site("route-" + step));
                case 4 -> pauseAndResume();
                case 5 -> restoreIntoANewCluster();
                case 6, 7 -> acknowledgeAll();
                case 8 -> turnTheSecondProbe();
                default -> read(READINGS.get(random.nextInt(READINGS.size())));
            }
            lastCountedPpm = isFirstBroken || isSecondBroken ? lastCountedPpm : lastGoodPpm;
            shop.pass(60);
            for (Cause cause : Cause.values()) {
                // A rule that finds its match after a blind time calls again, since that may be a new one.
                boolean callsAgain = cause == Cause.RULE ? wasBlind : cause == Cause.RULE_ON_AN_AGGREGATE && wasLeftOut;
                // So does every restored alarm, and that of a limit or a rule once more at its first other reading.
                boolean isOfAProbe = cause == Cause.FIRST_PROBE || cause == Cause.SECOND_PROBE;
                compare(cause, draw != 5, !callsAgain && (isOfAProbe ? draw != 5 : !wasRestored));
                assertThat(draw == 5
                                && paged.containsKey(cause)
                                && paged.get(cause).hasAcknowledged())
                        .as("a backup's acknowledgement of " + cause)
                        .isFalse();
            }
        }
    }

    @Test
    void alarmsFollowTheirRenamedDeviceAndRule() {
        SiteFiles before = replaced(site("nurses"), "rule line;", "rule line for device d in b1/co*;");
        shop.apply(before);
        read(900);
        turnTheSecondProbe();
        shop.pass(60);
        acknowledgeAll();
        List<Cause> causes = List.of(Cause.TOO_HIGH, Cause.RULE, Cause.SECOND_PROBE);
        causes.forEach(cause -> compare(cause, true, true));

        Map<String, String> files =
                new HashMap<>(replaced(before, "b1/co2", "b1/co3").files());
        files.compute("devices.csv", (name, devices) -> String.valueOf(devices)
                .replace("\n", ",\n")
                .replace("on_demand,", "on_demand,hardware_id")
                .replace("b1/co3,b1/gw,5,yes,", "b1/co3,b1/gw,5,yes,%016x".formatted(HardwareId.of("b1/co2"))));
        shop.apply(SiteFiles.of(files));
        shop.pass(60);

        causes.forEach(cause -> compare(cause, true, true));
        assertThat(paged.values()).extracting(Alarm::getSubject).containsExactly("air:b1/co3", "line:b1/co3", "b1/co3");
    }

    @ParameterizedTest
    @ValueSource(strings = {"rd b1/co2 (\"ppm\", > 800)", "if max of b1/co* (\"ppm\") > 800"})
    void aRulesAlarmOutlastsABrokenProbeInAnotherBuilding(String line) {
        shop.apply(replaced(
                site("nurses"),
                "rule line; when;",
                "rule far; when; none b2/notes (1); " + line
                        + "; do; put b2/notes (2); put b2/valve (\"open\", 1); alarm \"far\"; end\nrule line; when;"));
        read(900);
        shop.pass(20);
        read(BROKEN);
        assertThat(hasTheFarCauseEnded()).isFalse();
        shop.restartLeaderOf("b2");
        assertThat(hasTheFarCauseEnded()).isFalse();
        read(400);
        assertThat(hasTheFarCauseEnded()).isTrue();
    }

    private boolean hasTheFarCauseEnded() {
        shop.pass(20);
        return shop.ask("b2", ShardRequest.newBuilder().setStatus(true))
                .getStatus()
                .getAlarms(0)
                .getCauseEnded();
    }

    @Test
    void aRulesAlarmOutlastsARestoreWhileItsProbeIsBroken() {
        read(900);
        read(BROKEN);
        restoreIntoANewCluster();

        compare(Cause.RULE, false, false);
    }

    @Test
    void anAlarmThatAGatewaysOutageHeldBackGetsItsWholeTimeBeforeItEscalates() {
        shop.withoutGateways(() -> {
            turnTheSecondProbe();
            read(900);
            shop.pass(600);
        });
        shop.pass(60);
        assertThat(alarms()).hasSizeGreaterThan(1).allMatch(alarm -> alarm.getEscalatedTo()
                .isEmpty());
        shop.pass(300);

        assertThat(alarms()).allMatch(alarm -> alarm.getEscalatedTo().equals("on-call"));
    }

    private void compare(Cause cause, boolean keepsId, boolean keepsAcknowledgement) {
        List<Alarm> active = alarms().stream()
                .filter(alarm -> !alarm.getCauseEnded() && alarm.getText().contains(cause.words))
                .toList();
        String when = cause + " after " + story;
        assertThat(active).as(when).hasSize(isTrue(cause) ? 1 : 0);
        Alarm before = active.isEmpty() ? paged.remove(cause) : paged.put(cause, active.get(0));
        if (before != null && !active.isEmpty()) {
            Alarm now = active.get(0);
            assertThat(now.getSinceUs()).as(when).isEqualTo(before.getSinceUs());
            assertThat(!keepsId || Objects.equals(AlarmIds.text(now), AlarmIds.text(before)))
                    .as("the id of " + when)
                    .isTrue();
            assertThat(!keepsAcknowledgement || now.hasAcknowledged() || !before.hasAcknowledged())
                    .as("the acknowledgement of " + when)
                    .isTrue();
        }
    }

    private boolean isTrue(Cause cause) {
        return switch (cause) {
            case TOO_HIGH, RULE -> lastGoodPpm > 800;
            case RULE_ON_AN_AGGREGATE -> lastCountedPpm > 800;
            case TOO_LOW -> lastGoodPpm < 200;
            case FIRST_PROBE -> isFirstBroken;
            case SECOND_PROBE -> isSecondBroken;
        };
    }

    private void read(int ppm) {
        story.add("reads " + ppm);
        isFirstBroken = ppm == BROKEN;
        lastGoodPpm = isFirstBroken ? lastGoodPpm : ppm;
        shop.sample("b1/co2", "ppm", ppm);
    }

    private void turnTheSecondProbe() {
        isSecondBroken = !isSecondBroken;
        shop.sample("b1/co2", "temp", isSecondBroken ? BROKEN : 20);
    }

    private void pauseAndResume() {
        shop.await(shop.repairs().pause(List.of("b1"), "ann", "a test"));
        shop.pass(30);
        shop.resume();
    }

    private void restoreIntoANewCluster() {
        byte[] backup = shop.backUp();
        shop.loseCoordinators(Fault.Action.WIPE);
        shop.restore(backup);
        shop.resume();
    }

    private void acknowledgeAll() {
        for (Alarm alarm : alarms()) {
            Acknowledge.Builder order =
                    Acknowledge.newBuilder().setAlarm(alarm.getId()).setCondition(alarm.getConditionId());
            shop.ask("b1", ShardRequest.newBuilder().setAcknowledge(order.setBy("ann")));
        }
    }

    private List<Alarm> alarms() {
        return shop.ask("b1", ShardRequest.newBuilder().setStatus(true))
                .getStatus()
                .getAlarmsList();
    }

    private static SiteFiles replaced(SiteFiles site, String text, String replacement) {
        Map<String, String> files = new HashMap<>(site.files());
        files.replaceAll((name, file) -> file.replace(text, replacement));
        return SiteFiles.of(files);
    }

    private SiteFiles site(String route) {
        Map<String, String> files =
                new HashMap<>(shop.edited("bag b1/notes\n", RULES).files());
        files.compute("points.csv", (name, points) -> String.valueOf(points)
                .replace("\n", ",\n")
                .replace("momentary,", "momentary,max")
                .replace("400,,", "400,,5000\nb1/co2,temp,sensor,number,20,,80"));
        files.put(
                SiteFiles.ALARMS,
                "alarm,for,point,above,below,delay,route,escalate_after,escalate_to\nair,b1/co2,ppm,800,200,20s,,,\n*,,,,,,"
                        + route + ",5m,on-call\n");
        return SiteFiles.of(files);
    }
}
