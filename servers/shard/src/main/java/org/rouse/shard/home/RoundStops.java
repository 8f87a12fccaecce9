package org.rouse.shard.home;

import org.rouse.messages.proto.Reason;
import org.rouse.shard.proto.Progress;

/** The reasons for which a home stops a round by itself, in the form in which a branch reports its own. */
final class RoundStops {
    private RoundStops() {}

    static Progress silence(String building) {
        return stop(Progress.Status.LOST, Reason.UNREACHABLE, "", "the shard of " + building + " does not answer");
    }

    /** Whether a shard has not answered, as opposed to a device. */
    static boolean isSilence(Progress why) {
        return why.getStatus() == Progress.Status.LOST
                && why.getReason() == Reason.UNREACHABLE
                && why.getBag().isEmpty();
    }

    static Progress slowLog(String building) {
        return stop(
                Progress.Status.UNREADY,
                Reason.UNREACHABLE,
                "",
                "the log of " + building + " is too slow to commit while a sensor's"
                        + " vote is fresh; check the coordinators' disks, links and load");
    }

    static Progress parcelsAhead(String building) {
        return stop(Progress.Status.UNREADY, Reason.UNREACHABLE, "", "earlier puts have yet to arrive in " + building);
    }

    /** The blame stays with what has kept the transaction waiting. */
    static Progress tooLateAfter(Progress obstacle) {
        return stop(Progress.Status.UNREADY, obstacle.getReason(), obstacle.getBag(), obstacle.getDetail()).toBuilder()
                .addAllLatchedBy(obstacle.getLatchedByList())
                .setInterlock(obstacle.getInterlock())
                .setStaysOpen(true)
                .build();
    }

    static Progress earlierRoundLetGo() {
        return stop(Progress.Status.LOST, Reason.DEADLINE, "", "a transaction before it let go");
    }

    static Progress failed(String bag, String why) {
        return stop(Progress.Status.FAILED, Reason.NOK, bag, why);
    }

    private static Progress stop(Progress.Status status, Reason reason, String bag, String detail) {
        return Progress.newBuilder()
                .setStatus(status)
                .setReason(reason)
                .setBag(bag)
                .setDetail(detail)
                .build();
    }
}
