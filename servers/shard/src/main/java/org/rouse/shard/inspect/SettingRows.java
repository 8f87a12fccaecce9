package org.rouse.shard.inspect;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Inspect;
import org.rouse.messages.proto.SettingRow;
import org.rouse.messages.proto.SettingRowOrBuilder;
import org.rouse.rules.ScheduleDates;
import org.rouse.rules.ScheduleText;
import org.rouse.rules.Setpoint;
import org.rouse.rules.Setting;
import org.rouse.rules.WeeklySchedule;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.state.ClockFacts;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** Lists a building's setpoints and schedules. */
final class SettingRows {
    private static final int MOST_OVERRIDING = 3;

    private SettingRows() {}

    static Stream<SettingRow> page(LeaderContext context, Inspect request, WordFilter search) {
        FirstRows<String> page = new FirstRows<>(Comparator.<String>naturalOrder(), request.getLimit());
        context.plan().derivations().forEach((name, derivation) -> {
            if (derivation instanceof Setting setting
                    && (request.getUnder().isEmpty() || name.startsWith(request.getUnder() + "/"))
                    && search.shows(name)
                    && search.fits(() -> name + " " + setting.kind())
                    && name.compareTo(request.getAfter()) > 0) {
                page.offer(name);
            }
        });
        return page.rows().map(name -> row(context, name));
    }

    /** A setpoint's number or a schedule's week, and that of its declaration. */
    static String standing(SettingRowOrBuilder row) {
        return (row.hasMin() ? Protos.value(row.getValue()) : Value.of(row.getHours())) + ", and the site's files have "
                + Protos.value(row.getDeclared());
    }

    static SettingRow row(LeaderContext context, String name) {
        Setting setting = (Setting) requireNonNull(context.plan().derivations().get(name));
        List<Tuple> orders = context.state().shardBags().entries(name).stream()
                .map(Entry::tuple)
                .toList();
        SettingRow.Builder row = SettingRow.newBuilder().setName(name).setKind(setting.kind());
        Value value = setting.valueAt(
                orders, ClockFacts.shownTime(context.state(), context.loop().wallUs()));
        if (value != null) {
            row.setValue(Protos.data(value));
        }
        if (setting instanceof Setpoint setpoint) {
            row.setDeclared(Protos.data(Value.of(setpoint.declared())))
                    .setMin(Protos.data(Value.of(setpoint.min())))
                    .setMax(Protos.data(Value.of(setpoint.max())))
                    .setUnit(setpoint.unit());
        } else if (setting instanceof WeeklySchedule schedule) {
            row.setDeclared(Protos.data(Value.of(schedule.hours()))).setHours(schedule.hours(orders));
            Set<Tuple> ordered = new HashSet<>(orders);
            schedule.exceptions(orders).forEach(exception -> row.addExceptionsBuilder()
                    .setDeclared(!ordered.remove(exception))
                    .setStamp(Stamps.of(exception))
                    .setDates(((Value.Text) exception.get(1)).text())
                    .setHours(((Value.Text) exception.get(2)).text()));
            noteOverlaps(row.getExceptionsBuilderList());
        }
        return row.setStamp(Stamps.of(standing(row), row.getUnit())).build();
    }

    private static void noteOverlaps(List<SettingRow.Exceptional.Builder> oldestFirst) {
        List<ScheduleDates> dates = oldestFirst.stream()
                .map(exception -> ScheduleText.dates(exception.getDates()))
                .toList();
        for (int older = 0; older < dates.size(); older++) {
            SettingRow.Exceptional.Builder row = oldestFirst.get(older);
            for (int newer = dates.size() - 1; newer > older && row.getOverriddenByCount() < MOST_OVERRIDING; newer--) {
                if (dates.get(older).overlap(dates.get(newer))) {
                    row.addOverriddenBy(oldestFirst.get(newer).getDates());
                }
            }
        }
    }
}
