package org.rouse.shard.clients;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.TxnId;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Prepared;
import org.rouse.shard.state.Plan;
import org.rouse.shard.state.SafetyNeeds;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/**
 * Tells people what a sensor reads while another building's transaction keeps it locked and gives no outcome. The sensor reports its new
 * readings, but no rule can commit on them, and nothing but that outcome may end the lock.
 */
final class LockedReadings {
    static final String KIND = "locked-reading";

    /** A home that is only changing its leader answers again sooner. */
    static final long QUIET_US = 3_000_000;

    private LockedReadings() {}

    /** For the sensors that a {@code safety} rule or a limit reads. */
    static List<Alarm> list(LeaderContext context, Set<TxnId> inDoubt) {
        List<Alarm> alarms = new ArrayList<>();
        for (Prepared branch :
                inDoubt.isEmpty() ? List.<Prepared>of() : context.state().prepared()) {
            for (Op op : branch.getOpsList()) {
                if (inDoubt.contains(branch.getTxn())
                        && context.plan().devices().containsKey(op.getBag())) {
                    context.state().shardBags().entries(op.getBag()).stream()
                            .map(Entry::tuple)
                            .filter(reading -> isNewTo(op, reading) && isVital(context.plan(), op.getBag(), reading))
                            .forEach(reading -> alarms.add(alarm(context, op.getBag(), reading, branch.getTxn())));
                }
            }
        }
        return alarms;
    }

    private static boolean isNewTo(Op op, Tuple reading) {
        if (!op.hasEntry()) {
            return Protos.pattern(op.getPatternList()).fits(reading);
        }
        Tuple vouched = Protos.tuple(op.getEntry().getTuple());
        return vouched.get(0).equals(reading.get(0)) && !vouched.equals(reading);
    }

    private static boolean isVital(Plan plan, String device, Tuple reading) {
        return plan.role(device, reading) == PointSpec.Role.SENSOR
                && (SafetyNeeds.in(plan.source()).stream()
                                .anyMatch(rule -> rule.getDevicesList().contains(device))
                        || plan.limitsOn(device).stream()
                                .anyMatch(limit -> reading.get(0).equals(Value.of(limit.getPoint()))));
    }

    /** Another number only rewords it. Any other value calls people anew. */
    private static Alarm alarm(LeaderContext context, String device, Tuple reading, TxnId txn) {
        String point = ((Value.Text) reading.get(0)).text();
        String text = point + " now reads " + reading.get(1)
                + ", and rules may not act on that while the sensor is locked for " + Protos.text(txn)
                + "; see to the room by hand, and bring back the coordinators of " + txn.getHome()
                + " or the line to them";
        return DeviceAlarms.alarmSince(KIND, device, text, context.loop().wallUs()).toBuilder()
                .setDetail(reading.get(1) instanceof Value.Decimal ? point : reading.toString())
                .build();
    }
}
