package org.rouse.shard.participant;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.List;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.Urgency;
import org.rouse.rules.Limits;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.tuples.Entry;
import org.rouse.wire.DevicePool;

/**
 * What the holds below {@code safety} take of a device. They must leave it room for a {@code safety} part, or they would stop one.
 *
 * @param releases the most that one part may have to end
 * @param lesserBytes with the releases that would end them
 */
record SafetyRoom(int releases, int lesserBytes, int safetyBytes) {
    /** A verb and a point, a level and an owner. */
    private static final int RELEASE_BYTES = 6;

    /** The room kept for the commands of a {@code safety} part: 16 small numbers, or five strings of the greatest length. */
    private static final int KEPT_BYTES = 768;

    static SafetyRoom of(OutputHolds holds) {
        List<List<Op>> outputs = holds.byOutput();
        int releases = outputs.stream()
                .map(stack -> (int) stack.stream().filter(SafetyRoom::isLesser).count())
                .sorted(Comparator.reverseOrder())
                .limit(Limits.DEVICE_LINES)
                .reduce(0, Integer::sum);
        int lesserBytes = 0;
        int safetyBytes = 0;
        for (List<Op> stack : outputs) {
            for (Op hold : stack) {
                int bytes = DevicePool.holdBytes(Protos.value(OutputHolds.value(hold)));
                if (isLesser(hold)) {
                    lesserBytes += bytes + RELEASE_BYTES;
                } else {
                    safetyBytes += bytes;
                }
            }
        }
        return new SafetyRoom(releases, lesserBytes, safetyBytes);
    }

    /** Whether the lesser holds have grown since {@code before}, and past a limit. A device that is past one may still lose holds. */
    boolean isOverdrawnSince(SafetyRoom before, LeaderContext context, String device) {
        return releases > Math.max(before.releases, Limits.LESSER_HOLDS)
                || (lesserBytes > before.lesserBytes && lesserBytes + safetyBytes > bytesForHolds(context, device));
    }

    /** Events and slots come and go, so they are not counted. */
    private static int bytesForHolds(LeaderContext context, String device) {
        int points = requireNonNull(context.plan().devices().get(device)).getPointsCount();
        int bytes = (DevicePool.FOR_LOCKS_BYTES - KEPT_BYTES) * DevicePool.boards(points);
        for (Entry entry : context.state().shardBags().entries(device)) {
            PointSpec.Role role = context.plan().role(device, entry.tuple());
            if (role == PointSpec.Role.SENSOR || role == PointSpec.Role.ACTUATOR) {
                bytes -= DevicePool.tupleBytes(entry.tuple().get(1));
            }
        }
        return bytes;
    }

    private static boolean isLesser(Op hold) {
        return hold.getPriority() != Urgency.SAFETY;
    }
}
