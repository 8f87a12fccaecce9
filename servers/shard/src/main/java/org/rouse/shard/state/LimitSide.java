package org.rouse.shard.state;

import java.math.BigDecimal;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.LimitSpec;
import org.rouse.messages.proto.ValueData;
import org.rouse.tuples.Value;

/** One of the causes that a row of limits has, each with its own delay, deadband and alarm. */
enum LimitSide {
    ABOVE("above"),
    BELOW("below"),
    EQUALS("equals"),
    /** Before cluster version 5 a row had only this one. */
    EITHER("");

    private static final List<LimitSide> APART = List.of(ABOVE, BELOW, EQUALS);
    private static final Pattern ENDING = Pattern.compile(", (above|below) -?[0-9.]+(, [a-z ]+)?$");

    final String detail;

    LimitSide(String detail) {
        this.detail = detail;
    }

    static List<LimitSide> allAt(int clusterVersion) {
        return clusterVersion >= AlarmKey.DETAILS_VERSION ? APART : List.of(EITHER);
    }

    /** The side of an alarm or excursion from before cluster version 5. */
    static LimitSide toldBy(String text) {
        Matcher ending = ENDING.matcher(text);
        return !ending.find() ? EQUALS : ending.group(1).equals(ABOVE.detail) ? ABOVE : BELOW;
    }

    AlarmKey keyOf(String limit) {
        return new AlarmKey(Excursions.ALARM_KIND, limit, detail);
    }

    /** How the reading passes the limit, as the end of a sentence; or null if it does not. */
    @Nullable
    String breach(LimitSpec limit, Value reading) {
        return breachWithin(BigDecimal.ZERO, limit, reading);
    }

    /** Whether the reading is inside the limit by its deadband. */
    boolean isNormal(LimitSpec limit, Value reading) {
        return breachWithin(number(limit.getDeadband()), limit, reading) == null;
    }

    private @Nullable String breachWithin(BigDecimal margin, LimitSpec limit, Value reading) {
        if (limit.hasEqualTo()) {
            return covers(EQUALS) && reading.equals(Protos.value(limit.getEqualTo())) ? "" : null;
        }
        if (!(reading instanceof Value.Decimal decimal)) {
            return null;
        }
        if (covers(ABOVE) && limit.hasAbove() && decimal.number().add(margin).compareTo(number(limit.getAbove())) > 0) {
            return ", above " + Protos.value(limit.getAbove());
        }
        return covers(BELOW)
                        && limit.hasBelow()
                        && decimal.number().subtract(margin).compareTo(number(limit.getBelow())) < 0
                ? ", below " + Protos.value(limit.getBelow())
                : null;
    }

    private boolean covers(LimitSide side) {
        return this == side || this == EITHER;
    }

    private static BigDecimal number(ValueData value) {
        return ((Value.Decimal) Protos.value(value)).number();
    }
}
