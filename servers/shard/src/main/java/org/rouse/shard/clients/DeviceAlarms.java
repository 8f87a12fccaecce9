package org.rouse.shard.clients;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Figures;
import org.rouse.messages.Protos;
import org.rouse.messages.WiredSpecs;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.CellSpec;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.SafetyRule;
import org.rouse.messages.proto.ServiceMark;
import org.rouse.rules.Fitness;
import org.rouse.shard.battery.BatteryAdmission;
import org.rouse.shard.inspect.Batteries;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.participant.PendingParts;
import org.rouse.shard.proto.CellOutage;
import org.rouse.shard.proto.FormerGateway;
import org.rouse.shard.proto.PendingPart;
import org.rouse.shard.proto.Served;
import org.rouse.shard.state.AlarmPolicies;
import org.rouse.shard.state.DeviceState;
import org.rouse.shard.state.HealthFacts;
import org.rouse.shard.state.SafetyNeeds;
import org.rouse.shard.state.ServiceMarks;

/** The alarms about cells, devices, and the safety rules that need them. Trouble with a whole cell is one alarm. */
final class DeviceAlarms {
    /** With fewer days left, {@code battery} is high. It stays so up to the second figure, since the drain varies. */
    private static final int SHORT_DAYS = 90;

    private static final int AMPLE_DAYS = 120;

    private static final int FEWEST_SILENT_FOR_A_CELL = 5;

    private final LeaderContext context;

    DeviceAlarms(LeaderContext context) {
        this.context = context;
    }

    List<Alarm> list() {
        List<Alarm> alarms = new ArrayList<>();
        Map<String, List<String>> troubledByCell = new HashMap<>();
        for (DeviceSpec device : HealthFacts.troubled(context.state(), context.steadyUs() - PendingParts.GRACE_US)) {
            troubledByCell
                    .computeIfAbsent(device.getCell(), cell -> new ArrayList<>())
                    .add(device.getName());
        }
        Set<String> explained = new HashSet<>();
        for (CellSpec cell : context.plan().source().getCellsList()) {
            List<String> devices = context.plan().namesIn(cell.getGateway());
            List<String> troubled = troubledByCell.getOrDefault(cell.getGateway(), List.of());
            Alarm outage = outage(cell.getGateway(), devices, troubled);
            if (outage != null) {
                alarms.add(outage);
                boolean isUnserved = context.state().notes().outage(cell.getGateway()) != null;
                explained.addAll(isUnserved ? devices : silentAmong(troubled));
                troubled.stream()
                        .filter(device -> !explained.contains(device))
                        .forEach(device -> alarms.addAll(ofDevice(device)));
                continue;
            }
            Served served = context.state().served(cell.getGateway());
            if (served != null && !served.getGateway().equals(cell.getGateway())) {
                alarms.add(alarmSince(
                        "backup",
                        cell.getGateway(),
                        "the gateway is away or slow, and " + served.getGateway() + " serves its cell",
                        served.getSinceWallUs()));
            }
            troubled.forEach(device -> alarms.addAll(ofDevice(device)));
        }
        alarms.addAll(new LeftOutAlarms(context).all());
        context.batteryAdmission()
                .overspending()
                .forEach((device, spending) -> alarms.add(overspending(device, spending)));
        for (SafetyRule rule : SafetyNeeds.in(context.plan().source())) {
            List<String> unfit = rule.getDevicesList().stream()
                    .filter(device -> !explained.contains(device) && isUnfit(device))
                    .toList();
            if (!unfit.isEmpty()) {
                String first = unfit.get(0);
                alarms.add(alarm(
                        "safety",
                        rule.getName(),
                        "the rule needs " + first + ", whose health is " + fitness(first)
                                + (unfit.size() > 1 ? " (and " + (unfit.size() - 1) + " more)" : ""),
                        context.state().device(first).diagnosedUs()));
            }
        }
        return alarms;
    }

    Alarm alarm(String kind, String subject, String text, long sinceSteadyUs) {
        return alarmSince(kind, subject, text, context.dateUs(sinceSteadyUs));
    }

    static Alarm alarmSince(String kind, String subject, String text, long sinceWallUs) {

        return Alarm.newBuilder()
                .setKind(kind)
                .setSubject(subject)
                .setText(text)
                .setSinceUs(sinceWallUs)
                .build();
    }

    private @Nullable Alarm outage(String cell, List<String> devices, List<String> troubled) {
        CellOutage unserved = context.state().notes().outage(cell);
        if (unserved != null) {
            return alarmSince(
                    "unserved",
                    cell,
                    "no gateway serves this cell" + safetyRulesOf(devices),
                    unserved.getSinceWallUs());
        }
        List<String> silent = silentAmong(troubled);
        return silent.size() >= FEWEST_SILENT_FOR_A_CELL && 2 * silent.size() > devices.size()
                ? alarm(
                        "unheard",
                        cell,
                        "most devices of this cell are silent; check its radio" + safetyRulesOf(silent),
                        context.state().device(silent.get(0)).diagnosedUs())
                : null;
    }

    private List<String> silentAmong(List<String> devices) {
        return devices.stream()
                .filter(device -> fitness(device) == Fitness.SILENT)
                .toList();
    }

    private Alarm overspending(String name, BatteryAdmission.Overspending spending) {
        DeviceSpec device = requireNonNull(context.plan().devices().get(name));
        double times = spending.percent() / 100.0;
        double daysLeft = Batteries.daysLeft(context, device, times * device.getAllowanceUa());
        boolean wasShort = context.state().conditions().all().stream()
                .anyMatch(open -> open.getSubject().equals(name) && AlarmPolicies.isOfAShortBattery(open));
        boolean isShort = daysLeft < (wasShort ? AMPLE_DAYS : SHORT_DAYS);
        String text = String.format(
                Locale.ROOT,
                "it spends %.1f times its allowance, most of it on %s; at that rate a 2,400 mAh battery lasts %.1f years instead of %.1f",
                times,
                Batteries.row(context, device).getDrainedBy(),
                Figures.batteryYears(times * device.getAllowanceUa()),
                Figures.batteryYears(device.getAllowanceUa()));
        return alarm(
                        "battery",
                        name,
                        isShort ? text + ", and has about " + 10 * Math.round(daysLeft / 10) + " days left" : text,
                        spending.sinceUs())
                .toBuilder()
                .setDetail(isShort ? AlarmPolicies.SHORT_BATTERY : "over its allowance")
                .build();
    }

    private String override(String device) {
        DeviceSpec spec = context.plan().devices().get(device);
        if (spec == null || !WiredSpecs.isWired(spec)) {
            return "the device is in manual override";
        }
        String formers = context.state().device(device).leased().getFormersList().stream()
                .map(FormerGateway::getGateway)
                .collect(Collectors.joining(" or "));
        if (spec.hasBacnet() && formers.isEmpty()) {
            return "somebody else commands one of its objects, which the gateway's log names; relinquish that slot or put the object back in service."
                    + " If the slot is Rouse's own, or the object has none, 'rouse hand-back " + device + "' ends this";
        }
        return (formers.isEmpty()
                        ? "it is in manual override, or has restarted and lost its commands,"
                        : "its former gateway " + formers
                                + " may have written to it late, so switch that off; or it is in manual override,")
                + " and is written nothing; 'rouse rd " + device + "' shows where it stands, and 'rouse hand-back "
                + device + "' ends this";
    }

    private String outOfService(String device) {
        ServiceMark mark = context.state().serviceMarks().of(device);
        return mark == null
                ? "the site marks the device out of service, so globs leave it out"
                : ServiceMarks.words(mark);
    }

    private boolean isOverMqtt(String device) {
        return requireNonNull(context.plan().devices().get(device)).hasMqtt();
    }

    /** One for each broken probe, so that a second calls people though the first was acknowledged. */
    private List<Alarm> faults(String device) {
        DeviceState state = context.state().device(device);
        String kind = Fitness.FAULT.toString();
        List<Alarm> faults = new ArrayList<>();
        for (String point :
                state.unreadable(requireNonNull(context.plan().devices().get(device)))) {
            String text = "it has no reading of " + point
                    + ": the sensor gives no value, or one outside the point's min and max";
            faults.add(alarm(kind, device, text, state.diagnosedUs()).toBuilder()
                    .setDetail(point)
                    .build());
        }
        // A backup's health does not say which fault it was, and its alarms may.
        if (state.condition() == Fitness.FAULT || (faults.isEmpty() && !isOpen(kind, device))) {
            String text = isOverMqtt(device)
                    ? "its bridge may echo commands or repeat old values, its reports have no time, or its broker refuses commands; the gateway's log says which"
                    : "the device reports a fault";
            faults.add(alarm(kind, device, text, state.diagnosedUs()));
        }
        return faults;
    }

    private boolean isOpen(String kind, String device) {
        return context.state().conditions().all().stream()
                .anyMatch(
                        open -> open.getKind().equals(kind) && open.getSubject().equals(device));
    }

    /** Null unless the device has a part that should have been applied by now. */
    static @Nullable Alarm overdue(LeaderContext context, String device) {
        DeviceState state = context.state().device(device);
        if (state.pending().isEmpty()) {
            return null;
        }
        PendingPart oldest = state.pending().firstEntry().getValue();
        long dueUs = PendingParts.dueUs(context, device, oldest);
        return dueUs < context.steadyUs()
                ? alarmSince(
                        "overdue",
                        device,
                        "its part of " + Protos.text(oldest.getTxn()) + " is still pending",
                        context.wallUs(dueUs))
                : null;
    }

    private String safetyRulesOf(List<String> devices) {
        Set<String> lost = new HashSet<>(devices);
        long rules = SafetyNeeds.in(context.plan().source()).stream()
                .filter(rule -> rule.getDevicesList().stream().anyMatch(lost::contains))
                .count();
        return rules == 0 ? "" : "; safety rules that need it: " + rules;
    }

    private List<Alarm> ofDevice(String device) {
        List<Alarm> alarms = new ArrayList<>();
        DeviceState state = context.state().device(device);
        Fitness fitness = fitness(device);
        Alarm overdue = overdue(context, device);
        if (overdue != null && fitness != Fitness.OUT_OF_SERVICE) {
            alarms.add(overdue);
        }
        if (fitness == Fitness.FAULT) {
            alarms.addAll(faults(device));
            // A broken probe takes the device's one word of health, and must hide nothing that the device says of
            // itself.
            fitness = state.condition();
        }
        String trouble =
                switch (fitness) {
                    case SILENT ->
                        isOverMqtt(device)
                                ? "it has not reported within its mqtt_max_age_s or since its gateway started, or the broker is away; the gateway's log says which"
                                : "the device does not answer";
                    case OVERRIDE -> override(device);
                    case MISMATCH ->
                        "it is installed with other points than the site's, and takes no part; install it again, or put its rows in points.csv back";
                    case LOW_BATTERY -> "its battery is low";
                    case OUT_OF_SERVICE -> outOfService(device);
                    case OK, UNREACHABLE, FAULT -> null;
                };
        if (trouble != null) {
            alarms.add(alarm(fitness.toString(), device, trouble, state.diagnosedUs()));
        }
        if (state.overflows() > 0) {
            alarms.add(alarm(
                    "overflow",
                    device,
                    "events were lost for lack of room " + state.overflows() + " times",
                    state.sampledUs()));
        }
        return alarms;
    }

    private boolean isUnfit(String device) {
        Fitness fitness = fitness(device);
        return fitness != Fitness.OK && fitness != Fitness.UNREACHABLE;
    }

    private Fitness fitness(String device) {
        return Objects.requireNonNullElse(HealthFacts.shown(context.state(), device), Fitness.UNREACHABLE);
    }
}
