package org.rouse.coordinator.plans;

import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Function;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.AlarmPolicySpec;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.LimitSpec;
import org.rouse.rules.AlarmNumbers;
import org.rouse.rules.Glob;
import org.rouse.rules.Names;
import org.rouse.rules.Rule;
import org.rouse.site.AlarmLimit;
import org.rouse.site.AlarmPolicy;
import org.rouse.site.Site;

/** Puts a site's limit alarms, and its policies for alarms, into its buildings' plans. */
final class AlarmSpecs {
    private AlarmSpecs() {}

    static void add(Site site, Function<String, BuildingPlan.Builder> plans) {
        for (AlarmLimit limit : site.alarmLimits()) {
            LimitSpec.Builder spec = LimitSpec.newBuilder()
                    .setName(limit.name())
                    .setDevice(limit.device())
                    .setPoint(limit.point())
                    .setDeadband(Protos.data(limit.deadband()))
                    .setDelayMs(limit.delay().toMillis())
                    .setText(limit.text());
            Optional.ofNullable(limit.above()).map(Protos::data).ifPresent(spec::setAbove);
            Optional.ofNullable(limit.below()).map(Protos::data).ifPresent(spec::setBelow);
            Optional.ofNullable(limit.equalTo()).map(Protos::data).ifPresent(spec::setEqualTo);
            plans.apply(Names.building(limit.device())).addLimits(spec);
        }
        for (AlarmPolicy policy : site.alarmPolicies()) {
            AlarmPolicySpec spec = AlarmPolicySpec.newBuilder()
                    .setAlarm(policy.alarm())
                    .setPlace(policy.place())
                    .setSeverity(Objects.toString(policy.severity(), ""))
                    .setRoute(policy.route())
                    .setEscalateAfterMs(policy.escalateAfter().toMillis())
                    .setEscalateTo(policy.escalateTo())
                    .build();
            site.buildings().stream()
                    .filter(new Glob(Names.building(policy.place()))::matches)
                    .forEach(building -> plans.apply(building).addAlarmPolicies(spec));
        }
    }

    /** A rule that says {@code measured} or {@code named} has them at any cluster version, which keeps the site from coordinators that cannot read it. */
    static void addNumbers(Site site, Rule rule, int clusterVersion, BuildingPlan.Builder plan) {
        AlarmNumbers.Declared declared = site.alarmNumbers().of(rule);
        if (clusterVersion >= 6
                ? !declared.equals(AlarmNumbers.Declared.NONE)
                : site.alarmNumbers().areWrittenIn(rule)) {
            plan.addAlarmNumbersBuilder()
                    .setRule(rule.name())
                    .addAllMeasured(new TreeSet<>(declared.measured()))
                    .addAllNamed(new TreeSet<>(declared.named()));
        }
    }
}
