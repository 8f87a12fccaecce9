package org.rouse.verification.checks;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.record.DeviceLine;
import org.rouse.record.FaultLine;
import org.rouse.record.RecordLine;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Names;
import org.rouse.site.Point;
import org.rouse.verification.history.CommittedPart;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.TimedStage;
import org.rouse.verification.history.Times;

/**
 * The outputs of a stage with a timed hold stand together, or an alarm says that they did not. Timed holds on several outputs end as if
 * they had begun at one moment, and one that comes after its end moves nothing. It goes by the devices' own lines, and knows the start only
 * as a span.
 */
final class HeldTogether {
    private static final String APART = "apart";

    /** How far a device's reckoning of the start may be out, over the radio, the gateway's link and that between two shards. */
    private static final long MARGIN_US = Times.SECOND_US;

    private static final long DRIFT_ONE_IN = 10_000;

    /** Time without an outage in which a device's acknowledgement reaches its commit's home. */
    private static final long TOLD_WITHIN_US = 30 * Times.SECOND_US;

    /** A part that reached flash as the power went is logged just after the boot. */
    private static final long BOOTING_US = 10_000;

    private static final Set<DeviceLine.Event> INTERRUPTIONS =
            Set.of(DeviceLine.Event.OFF, DeviceLine.Event.BOOT, DeviceLine.Event.WIPE, DeviceLine.Event.RESTORE);

    private static final Set<DeviceLine.Event> MAY_END_A_HOLD =
            Set.of(DeviceLine.Event.LAPSE, DeviceLine.Event.RELEASE, DeviceLine.Event.HOLD, DeviceLine.Event.DROP);

    /** A hold that ran its time, the start that this implies, and by how much a slow link may have put that off. */
    private record Ran(CommittedPart part, DeviceLine lapse, long startUs, long marginUs, long delayUs) {}

    private final History history;
    private final Findings findings;
    private final KnownAlarms alarms;
    private final Set<KnownAlarms.Alarm> apart;
    private final DroppedParts dropped;
    private final Map<CommittedPart, Long> shownUs = new HashMap<>();

    private HeldTogether(History history, Findings findings) {
        this.history = history;
        this.findings = findings;
        alarms = new KnownAlarms(history);
        apart = alarms.ofKind(APART).keySet();
        dropped = new DroppedParts(history);
        history.record()
                .extras(RecordLine.ShownApplied.class)
                .forEach(line -> shownUs.merge(history.part(line.txn(), line.device()), line.atUs(), Math::min));
    }

    static void check(History history, Findings findings) {
        if (history.timedStages().isEmpty()) {
            return;
        }
        HeldTogether check = new HeldTogether(history, findings);
        for (TimedStage stage : history.timedStages()) {
            stage.parts().forEach(part -> check.judgeDrops(stage, part));
            if (stage.isShared()) {
                check.judgeEnds(stage);
            }
            check.judgeCommands(stage);
        }
    }

    private void judgeDrops(TimedStage stage, CommittedPart part) {
        for (DeviceLine drop : lines(part, DeviceLine.Event.DROP).toList()) {
            if (!stage.isShared()) {
                findings.add(
                        drop.device() + " dropped a lone timed hold",
                        stage.commit().attempt(),
                        drop);
            } else if (drop.atUs() + marginUs(part, drop) < stage.earliestUs() + lastsUs(part, drop)
                    && !mayHaveLostTime(stage, drop.atUs())) {
                findings.add(
                        drop.device() + " dropped a hold that had time left",
                        stage.commit().attempt(),
                        drop);
            } else if (!dropped.hasAlarm(part) && hadTimeToTell(stage, drop.atUs(), List.of(part))) {
                findings.add(
                        drop.device() + " dropped a hold, and no alarm says so",
                        stage.commit().attempt(),
                        drop);
            }
        }
    }

    private void judgeEnds(TimedStage stage) {
        List<Ran> ran = new ArrayList<>();
        for (CommittedPart part : stage.parts()) {
            for (DeviceLine hold : lines(part, DeviceLine.Event.HOLD)
                    .filter(line -> lastsUs(part, line) > 0)
                    .toList()) {
                if (mayBeReported(stage, part, hold.atUs())) {
                    continue;
                }
                if (hold.atUs() > stage.latestUs() + lastsUs(part, hold) + marginUs(part, hold)) {
                    findings.add(
                            hold.device() + " took up a hold after its stage's had ended",
                            stage.commit().attempt(),
                            hold);
                }
                judgePowerCut(stage, part, hold);
                DeviceLine lapse = lapseOf(part.device(), hold);
                if (lapse != null) {
                    ran.add(new Ran(
                            part,
                            lapse,
                            lapse.atUs() - lastsUs(part, hold),
                            marginUs(part, hold),
                            delayUs(part, hold)));
                }
            }
        }
        ran.sort(Comparator.comparingLong(Ran::startUs));
        for (Ran each : ran) {
            Ran first = ran.get(0);
            if (each.startUs - each.delayUs
                    > Math.min(first.startUs, stage.latestUs()) + Math.max(each.marginUs, first.marginUs)) {
                findings.add(
                        each.lapse.device() + " ended a hold later than its stage's start allows",
                        stage.commit().attempt(),
                        first.lapse,
                        each.lapse);
            } else if (each.startUs + each.marginUs < stage.earliestUs()) {
                findings.add(
                        each.lapse.device() + " ended a timed hold early",
                        stage.commit().attempt(),
                        each.lapse);
            }
        }
    }

    /** The margin is promised only while no round trip takes over a second. A slow gateway's link can add what it took beyond that. */
    private long delayUs(CommittedPart part, DeviceLine hold) {
        long decidedUs = part.commit().decidedUs();
        long tookUs = hold.atUs() - decidedUs;
        return tookUs > MARGIN_US
                        && history.outages()
                                .ofSlowGateways(part.device().spec().cell())
                                .touches(decidedUs, hold.atUs())
                ? Math.min(tookUs - MARGIN_US, MARGIN_US)
                : 0;
    }

    /** An output keeps its position without power, so a hold whose device is off at its end outlasts the others. */
    private void judgePowerCut(TimedStage stage, CommittedPart part, DeviceLine hold) {
        List<DeviceLine> lines = part.device().lines();
        DeviceLine next = lines.subList(DeviceHistory.countUpTo(lines, hold.atUs()), lines.size()).stream()
                .filter(line -> line.event() == DeviceLine.Event.BOOT || MAY_END_A_HOLD.contains(line.event()))
                .findFirst()
                .orElse(hold);
        String device = hold.device();
        HoldStack left = new HoldStack();
        part.ops().stream()
                .filter(each -> each.claim() != null
                        && DeviceHistory.point(each.tuple()).equals(DeviceHistory.point(hold.tuple())))
                .forEach(each -> left.claim(each, 0, 0));
        boolean outlastsItsPart = left.remove(hold.id()) != null;
        if (next.event() == DeviceLine.Event.BOOT
                && outlastsItsPart
                && next.atUs() > stage.latestUs() + lastsUs(part, hold) + 2 * marginUs(part, hold)
                && !mayHaveLostTime(stage, next.atUs())
                && apart.stream().noneMatch(alarm -> alarm.subject().equals(device))
                && !dropped.hasAlarm(part)
                && showsAlarms(Names.building(device))
                && history.outages().preventing(List.of(part.device())).longestGapUs(next.atUs(), history.closingUs())
                        > TOLD_WITHIN_US) {
            findings.add(
                    device + " was without power at the end of its hold, and no alarm says so",
                    stage.commit().attempt(),
                    hold,
                    next);
        }
    }

    private void judgeCommands(TimedStage stage) {
        CommittedPart holder = stage.parts().stream()
                .filter(part -> part.ops().stream().anyMatch(TimedStage::isTimed))
                .findFirst()
                .orElse(null);
        if (!stage.isShared() && (holder == null || !holder.applied() || holder.restore() != null)) {
            return;
        }
        long earliestEndUs =
                (stage.isShared() ? stage.earliestUs() : requireNonNull(holder).appliedUs()) + stage.shortestUs();
        long latestEndUs =
                (stage.isShared() ? stage.latestUs() : requireNonNull(holder).appliedUs()) + stage.shortestUs();
        long marginUs = MARGIN_US + history.slackUs();
        for (CommittedPart part : stage.parts()) {
            if (!part.applied()
                    || part.restore() != null
                    || part.ops().stream().noneMatch(op -> isUntimedCommand(stage, part, op))) {
                continue;
            }
            List<String> said = alarmsOn(stage, part).toList();
            List<CommittedPart> witnesses = stage.isShared() ? List.of(part) : List.of(part, requireNonNull(holder));
            if (part.appliedUs() > latestEndUs + marginUs
                    && said.isEmpty()
                    && witnesses.stream().noneMatch(dropped::hasAlarm)
                    && hadTimeToTell(stage, part.appliedUs(), witnesses)) {
                findings.add(
                        part.device().name() + " was commanded after its stage's hold had ended, and no alarm says so",
                        stage.commit().attempt(),
                        part.changes().get(0));
            } else if (part.appliedUs() + marginUs < earliestEndUs
                    && stage.commit().promisedOps() == 0
                    && said.stream().anyMatch(text -> text.endsWith(" two never stood together"))) {
                findings.add(
                        "an alarm says that " + part.device().name() + " came after a hold that was still in force",
                        stage.commit().attempt(),
                        part.changes().get(0));
            }
        }
    }

    private static boolean isUntimedCommand(TimedStage stage, CommittedPart part, RecordedOp op) {
        return (op.verb() == RecordedOp.Verb.PUT || op.verb() == RecordedOp.Verb.HOLD)
                && part.device().role(op.tuple()) == Point.Role.ACTUATOR
                && !stage.holdsTheOutputOf(op);
    }

    /** An alarm excuses a hold that is out of step, but only where a fault has kept the start from its device. */
    private boolean mayBeReported(TimedStage stage, CommittedPart part, long atUs) {
        return history.hadFaults()
                && (alarmsOn(stage, part).anyMatch(text -> text.startsWith("its hold "))
                        || (mayHaveLostTime(stage, atUs) && !isShown(part)));
    }

    /** A coordinator that starts afresh cannot tell how long its shard has stood still. */
    private boolean mayHaveLostTime(TimedStage stage, long untilUs) {
        return history.outages().disturbing(FaultLine.Target.COORDINATOR).totalUs(stage.earliestUs(), untilUs) > 0;
    }

    private boolean isShown(CommittedPart part) {
        return shownUs.getOrDefault(part, Long.MAX_VALUE) < history.closingUs();
    }

    /** A lone hold in another building has to be told to the home first. Any other alarm is logged with the acknowledgement. */
    private boolean hadTimeToTell(TimedStage stage, long sinceUs, List<CommittedPart> parts) {
        String home = stage.commit().home();
        List<DeviceHistory> devices = parts.stream().map(CommittedPart::device).toList();
        if (!showsAlarms(home) || devices.stream().anyMatch(device -> !showsAlarms(Names.building(device.name())))) {
            return false;
        }
        boolean local = stage.isShared()
                || (stage.commit().promisedOps() == 0
                        && devices.stream().allMatch(device -> Names.building(device.name())
                                .equals(home)));
        long lastUs = parts.stream().mapToLong(CommittedPart::appliedUs).reduce(sinceUs, Math::max);
        return (local && parts.stream().allMatch(this::isShown))
                || history.outages().preventing(devices).longestGapUs(lastUs, history.closingUs()) > TOLD_WITHIN_US;
    }

    /** A building with no store bag and no alarm leaves no line to show that it answered at the end. */
    private boolean showsAlarms(String building) {
        return alarms.answered(building)
                || (history.scenario().site().bags().stream()
                                .noneMatch(bag -> Names.building(bag.name()).equals(building))
                        && history.outages().ofShards().totalUs(history.closingUs() - TOLD_WITHIN_US, history.endUs())
                                == 0);
    }

    private Stream<String> alarmsOn(TimedStage stage, CommittedPart part) {
        return apart.stream()
                .filter(alarm -> alarm.subject().equals(part.device().name()))
                .map(KnownAlarms.Alarm::text)
                .filter(text -> text.contains(" " + stage.commit().attempt().txn() + " "));
    }

    /** Null if something else ended it, or its device lost count of its time. */
    private static @Nullable DeviceLine lapseOf(DeviceHistory device, DeviceLine hold) {
        List<DeviceLine> lines = device.lines();
        for (int at = DeviceHistory.countUpTo(lines, hold.atUs() - BOOTING_US); at < lines.size(); at++) {
            DeviceLine line = lines.get(at);
            if (line.event() == DeviceLine.Event.LAPSE && line.id() == hold.id()) {
                return line;
            }
            if (INTERRUPTIONS.contains(line.event())
                    || line.atUs() > hold.atUs() + 2 * lastsUs(device, hold) + MARGIN_US) {
                break;
            }
        }
        return null;
    }

    private static Stream<DeviceLine> lines(CommittedPart part, DeviceLine.Event event) {
        return part.changes().stream().filter(line -> line.event() == event);
    }

    private long marginUs(CommittedPart part, DeviceLine hold) {
        return MARGIN_US + history.slackUs() + lastsUs(part, hold) / DRIFT_ONE_IN;
    }

    private static long lastsUs(CommittedPart part, DeviceLine hold) {
        return lastsUs(part.device(), hold);
    }

    private static long lastsUs(DeviceHistory device, DeviceLine hold) {
        RecordedOp op = device.claim(hold.id());
        return op == null ? 0 : requireNonNull(op.claim()).lastsUs();
    }
}
