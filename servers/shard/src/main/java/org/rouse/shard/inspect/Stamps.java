package org.rouse.shard.inspect;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.HoldRow;
import org.rouse.messages.proto.ServiceMark;
import org.rouse.messages.proto.SettingRow;
import org.rouse.messages.proto.Shown;
import org.rouse.messages.proto.Submit;
import org.rouse.rules.Expression;
import org.rouse.rules.Line;
import org.rouse.rules.RuleText;
import org.rouse.rules.ScheduleDates;
import org.rouse.rules.ScheduleText;
import org.rouse.rules.Setting;
import org.rouse.rules.TreeScope;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.state.Hashes;
import org.rouse.tuples.Value;

/** The stamps of listed rows, by which a request says what its sender was shown. */
public final class Stamps {
    /** The console knows the outcome by these words. */
    public static final String CHANGED = "it has changed since it was shown: ";

    private static final int MOST_NAMED = 5;
    private static final Set<String> ABOVE_ORDINARY_RULES = Set.of("manual", "safety");

    private Stamps() {}

    static String of(Object... parts) {
        return HexFormat.of().toHexDigits(Hashes.of(Arrays.toString(parts)));
    }

    /** Of whether a device is out of service, by whose order, and with which holds it would return. */
    public static String ofService(@Nullable ServiceMark mark, List<HoldRow> holds) {
        return mark == null
                ? of()
                : of(
                        mark.getBy(),
                        mark.getWhy(),
                        mark.getLeaveOut(),
                        mark.getUntilSteadyUs(),
                        holds.stream().map(HoldRow::getStamp).toList());
    }

    /** Says how the rows that a request with this last line would change differ from those that were shown. Null if they do not. */
    public static @Nullable String objection(LeaderContext context, Submit submit, Line last) {
        if (last instanceof Line.Put put && submit.getSetting().isEmpty()) {
            boolean isGone = hasLostItsLatch(context, put, RuleText.resets(submit.getLines()));
            if (isGone || !put.claims()) {
                return isGone ? CHANGED + "that latch has gone" : null;
            }
        }
        Map<String, String> rows = last instanceof Line.Put put && put.claims()
                ? holds(context, put, Protos.word(submit.getUrgency()))
                : setting(context, submit.getSetting(), submit.getShown(), last.is(Line.Verb.DROP));
        Set<String> shown = Set.copyOf(submit.getShown().getStampsList());
        if (rows.keySet().equals(shown)) {
            return null;
        }
        rows.keySet().removeAll(shown);
        return CHANGED
                + (rows.isEmpty()
                        ? "a hold or exception has gone"
                        : String.join(
                                "; ", rows.values().stream().limit(MOST_NAMED).toList()));
    }

    /** Whether a reset would go ahead as a plain command. A latch that it does not name, of another value, stops it in its own words. */
    private static boolean hasLostItsLatch(LeaderContext context, Line.Put line, List<String> named) {
        return !named.isEmpty()
                && (!context.plan().devices().containsKey(line.bag())
                        || LatchRows.of(context, line.bag()).stream()
                                .filter(latch -> is(line, 0, Value.of(latch.getPoint())))
                                .noneMatch(latch -> named.contains(latch.getTxn())
                                        || !is(line, 1, Protos.value(latch.getValue()))));
    }

    private static boolean is(Line.Put line, int field, Value value) {
        return field < line.fields().size() && line.fields().get(field).equals(new Expression.Literal(value));
    }

    /** In words, by stamp: the hold that a release ends, or those that a new hold may cover or lie under. */
    private static Map<String, String> holds(LeaderContext context, Line.Put line, String priority) {
        Map<String, String> rows = new LinkedHashMap<>();
        for (HoldRow hold : HoldRows.of(context, line.bag())) {
            boolean counts = line.write() == Line.Write.RELEASE
                    ? hold.getPriority().equals(priority)
                            && (TreeScope.means(line.owner(), hold.getOwner())
                                    || hold.getOwner().isEmpty())
                    : ABOVE_ORDINARY_RULES.contains(hold.getPriority());
            if (counts && is(line, 0, Value.of(hold.getPoint()))) {
                rows.put(
                        hold.getStamp(),
                        "it is now held at " + Protos.value(hold.getValue()) + " by " + hold.getOwner());
            }
        }
        return rows;
    }

    /**
     * In words, by stamp: the exceptions for some dates, and the unseen ones that a new one would override; or the number or the week,
     * and with a reset the exceptions too.
     */
    private static Map<String, String> setting(LeaderContext context, String name, Shown shown, boolean resets) {
        String dates = shown.getExcept();
        Map<String, String> rows = new LinkedHashMap<>();
        if (!(context.plan().derivations().get(name) instanceof Setting)) {
            return rows;
        }
        SettingRow row = SettingRows.row(context, name);
        if (dates.isEmpty()) {
            rows.put(row.getStamp(), "it is now " + SettingRows.standing(row));
        }
        ScheduleDates added = shown.hasExceptions() && !resets ? readable(dates) : null;
        Set<String> seen = Set.copyOf(shown.getExceptions().getStampsList());
        for (SettingRow.Exceptional exception : row.getExceptionsList()) {
            boolean isNamed = dates.isEmpty() ? resets && !exception.getDeclared() : dates.equals(exception.getDates());
            if (isNamed
                    || (added != null
                            && !seen.contains(exception.getStamp())
                            && added.overlap(ScheduleText.dates(exception.getDates())))) {
                rows.put(
                        exception.getStamp(),
                        "it now has the exception " + exception.getDates() + ": " + exception.getHours());
            }
        }
        return rows;
    }

    /** Null for a text that is no dates, which the schedule itself refuses. */
    private static @Nullable ScheduleDates readable(String dates) {
        try {
            return ScheduleText.dates(dates);
        } catch (IllegalArgumentException wrong) {
            return null;
        }
    }
}
