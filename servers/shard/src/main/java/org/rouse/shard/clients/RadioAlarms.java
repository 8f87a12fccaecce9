package org.rouse.shard.clients;

import static java.util.Objects.requireNonNullElse;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.VotingTime;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.CellRow;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.SafetyRule;
import org.rouse.rules.Limits;
import org.rouse.shard.cells.Cells;
import org.rouse.shard.home.ChannelTurns;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.participant.WideRounds;

/** The alarms that say beforehand what the radio will not manage: a {@code safety} rule's deadline, or a cell's work. And that it is dead. */
final class RadioAlarms {
    private static final String RADIO = "radio";
    private static final double CROWDED_USE = 0.85;
    private static final long CROWDED_AFTER_US = 60_000_000;
    private static final long SHEDDING_REMEMBERED_US = 300_000_000;
    private static final long LOOK_EVERY_US = 5_000_000;

    private final LeaderContext context;
    private final Cells cells;
    private final ChannelTurns turns;
    private final WideRounds wideRounds;
    private final Map<String, Long> fullSinceUs = new HashMap<>();
    private Map<String, Alarm> alarms = new LinkedHashMap<>();
    private boolean hasLooked;
    private long lookedUs = Long.MIN_VALUE / 2;

    RadioAlarms(LeaderContext context, Cells cells, ChannelTurns turns, WideRounds wideRounds) {
        this.context = context;
        this.cells = cells;
        this.turns = turns;
        this.wideRounds = wideRounds;
        Stream.concat(context.state().notes().radioAlarms().stream(), context.state().conditions().all().stream())
                .filter(alarm -> alarm.getKind().equals(RADIO))
                .forEach(alarm -> alarms.put(key(RADIO, alarm.getSubject()), alarm));
    }

    Collection<Alarm> list() {
        return alarms.values();
    }

    void tick() {
        if (context.steadyUs() - lookedUs >= LOOK_EVERY_US) {
            lookedUs = context.steadyUs();
            Map<String, Alarm> standing = new LinkedHashMap<>();
            for (CellRow cell : cells.rows()) {
                note(standing, RADIO, cell.getName(), whyWithoutRadio(cell.getName()));
                note(standing, "crowded", cell.getName(), whyCrowded(cell));
                noteGateways(standing, cell);
            }
            for (SafetyRule rule : context.plan().source().getSafetyRulesList()) {
                note(standing, "too-slow", rule.getName(), whyTooSlow(rule));
            }
            alarms = standing;
            hasLooked = true;
        }
    }

    /** The alarms {@code unserved} and {@code backup} say all that there is to say of a gateway that is away. */
    private void noteGateways(Map<String, Alarm> standing, CellRow cell) {
        String slow = cells.whySlow(cell.getName());
        if (slow != null && !cell.getGateway().isEmpty()) {
            String text = cell.getGateway() + " serves this cell slowly, and no better gateway can take over: " + slow;
            note(standing, "slow-gateway", cell.getName(), text);
        }
        String noSpare = cells.whyNoSpare(cell.getName());
        if (noSpare != null && cell.getGateway().equals(cell.getName())) {
            note(standing, "no-backup", cell.getName(), "the cell's backup gateway is no spare: " + noSpare);
        }
    }

    /** An alarm stands until the cell's gateways have had the time to tell this leader otherwise. */
    private @Nullable String whyWithoutRadio(String cell) {
        if (cells.hasLostRadio(cell)) {
            return "its gateway's radio is gone or sends nothing, so no device on it can be reached";
        }
        if (cells.hasOnlyItsWire(cell)) {
            return "its gateway's radio is gone or sends nothing, so that runs only the wired equipment";
        }
        boolean isKnown =
                hasLooked && (cells.isServed(cell) || context.state().notes().outage(cell) != null);
        Alarm before = alarms.get(key(RADIO, cell));
        return isKnown || before == null ? null : before.getText();
    }

    private static String key(String kind, String subject) {
        return kind + " " + subject;
    }

    private void note(Map<String, Alarm> standing, String kind, String subject, @Nullable String text) {
        if (text != null) {
            String key = key(kind, subject);
            Alarm before = alarms.get(key);
            long sinceUs = before == null ? context.loop().wallUs() : before.getSinceUs();
            standing.put(key, DeviceAlarms.alarmSince(kind, subject, text, sinceUs));
        }
    }

    private @Nullable String whyCrowded(CellRow cell) {
        long nowUs = context.steadyUs();
        Long sinceUs = fullSinceUs.compute(
                cell.getName(),
                (any, before) -> cell.getChannelUse() < CROWDED_USE ? null : requireNonNullElse(before, nowUs));
        String tooWide = wideRounds.whyTooWide(cell.getName(), nowUs - SHEDDING_REMEMBERED_US);
        if (tooWide != null) {
            return "a transaction could not commit: " + tooWide;
        }
        String cure = "; give some of its devices another gateway";
        if (turns.shedUs(cell.getName()) > nowUs - SHEDDING_REMEMBERED_US) {
            return "transactions have run out of time while they waited for this cell's radio or gateway" + cure
                    + ", or the gateway more processor time";
        }
        return sinceUs != null && nowUs - sinceUs >= CROWDED_AFTER_US
                ? "this cell's radio has been full for over a minute" + cure
                : null;
    }

    private @Nullable String whyTooSlow(SafetyRule rule) {
        Map<String, VotingTime> byCell = new LinkedHashMap<>();
        for (String name : rule.getDevicesList()) {
            DeviceSpec device = context.plan().devices().get(name);
            if (device != null) {
                boolean sensor =
                        device.getPointsList().stream().allMatch(point -> point.getRole() == PointSpec.Role.SENSOR);
                byCell.computeIfAbsent(device.getCell(), VotingTime::new).add(cells.path(device), sensor);
            }
        }
        // A plan that an earlier release compiled has no deadlines.
        long deadlineUs = rule.getDeadlineMs() > 0 ? rule.getDeadlineMs() * 1000L : Limits.DEADLINE.toNanos() / 1000;
        return byCell.values().stream()
                .map(time -> time.whyUnlikely(deadlineUs))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }
}
