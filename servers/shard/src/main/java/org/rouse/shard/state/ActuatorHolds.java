package org.rouse.shard.state;

import java.util.List;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Member;
import org.rouse.messages.proto.Op;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.HoldDated;
import org.rouse.shard.proto.Holding;
import org.rouse.tuples.HoldTerms;

/** What a logged hold says of its time. */
public final class ActuatorHolds {
    /** A device reports the beginning of a brief hold only if that is half a second late, so it may end the hold later than is known here. */
    public static final long BRIEF_MAY_LAG_US = 1_000_000;

    private ActuatorHolds() {}

    public static boolean isBrief(Holding hold) {
        return HoldTerms.isBrief(hold.getOp().getLastsMs());
    }

    public static boolean isTimed(Holding hold) {
        return hold.getOp().getLastsMs() > 0;
    }

    /** On the steady clock, as far as is known at {@code nowUs}. */
    public static long endsUs(Holding hold, long nowUs) {
        long sinceUs = hold.getUndated() ? nowUs : hold.getSinceSteadyUs();
        return isTimed(hold) ? sinceUs + (hold.getOp().getLastsMs() - hold.getSurplusMs()) * 1000 : Long.MAX_VALUE;
    }

    static long leftMs(Holding hold, long nowUs) {
        return (endsUs(hold, nowUs) - nowUs + 999) / 1000;
    }

    /** A brief hold ends when its device joins again, as every device does after a pause. */
    public static boolean outlastsAJoin(Holding hold, long nowUs) {
        return !isBrief(hold) && endsUs(hold, nowUs) > nowUs;
    }

    public static long id(Holding hold) {
        return hold.getOp().getEntry().getId();
    }

    public static String point(Holding hold) {
        return Ops.point(hold.getOp());
    }

    /** As a person is told of it. */
    public static String named(Op hold) {
        return "the " + Protos.word(hold.getPriority()) + " hold"
                + (hold.getOwner().isEmpty() ? "" : " of " + hold.getOwner());
    }

    /** The fact that starts a hold's time. */
    public static Fact.Builder start(Holding hold, long nowUs) {
        return Fact.newBuilder()
                .setHoldDated(HoldDated.newBuilder()
                        .setDevice(hold.getOp().getBag())
                        .setId(id(hold))
                        .setSteadyUs(nowUs));
    }

    /** The most that is left of each timed hold, for a gateway that may not have counted all of the time. */
    public static Member timesLeft(List<Holding> holds, long nowUs) {
        Member.Builder times = Member.newBuilder();
        for (Holding hold : holds) {
            if (isBrief(hold) && endsUs(hold, nowUs) > nowUs) {
                times.putBriefHoldsLeftMs(id(hold), (int) leftMs(hold, nowUs));
                if (hold.getCrossedOutage()) {
                    times.addBriefHoldsInDoubt(id(hold));
                }
            } else if (isTimed(hold) && !isBrief(hold) && !hold.getUndated()) {
                times.putLongHoldsLeftMs(id(hold), (int) Math.max(0, leftMs(hold, nowUs)));
            }
        }
        return times.build();
    }
}
