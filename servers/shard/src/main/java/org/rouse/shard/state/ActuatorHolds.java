package org.rouse.shard.state;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Verb;
import org.rouse.shard.proto.Holding;
import org.rouse.tuples.HoldTerms;

/**
 * The holds on one device's outputs, oldest first. A brief one is the device's to end, and is forgotten here some time after.
 * A long one stays until a commit has released it, since a device that has lost power cannot tell when its time is up.
 */
public record ActuatorHolds(List<Holding> all) {
    static final ActuatorHolds NONE = new ActuatorHolds(List.of());

    public ActuatorHolds {
        all = List.copyOf(all);
    }

    public static boolean isBrief(Holding hold) {
        return HoldTerms.isBrief(hold.getOp().getLastsMs());
    }

    public static boolean isTimed(Holding hold) {
        return hold.getOp().getLastsMs() > 0;
    }

    /** On the steady clock. */
    public static long endsUs(Holding hold) {
        return isTimed(hold) ? hold.getSinceSteadyUs() + hold.getOp().getLastsMs() * 1000 : Long.MAX_VALUE;
    }

    public static String point(Holding hold) {
        return hold.getOp().getEntry().getTuple().getFields(0).getText();
    }

    /** After a committed hold or release. */
    ActuatorHolds after(Op claim, long steadyUs) {
        List<Holding> next = new ArrayList<>(all);
        next.removeIf(hold -> Ops.replaces(claim, hold.getOp()) || (isBrief(hold) && endsUs(hold) <= steadyUs));
        if (claim.getVerb() == Verb.HOLD) {
            next.add(
                    Holding.newBuilder().setOp(claim).setSinceSteadyUs(steadyUs).build());
        }
        return new ActuatorHolds(next);
    }

    /** After a boot or a join. A part that is still pending comes after that. */
    ActuatorHolds interrupted(Predicate<Long> isPending) {
        return without(hold -> isBrief(hold) && !isPending.test(hold.getOp().getNumber()))
                .with(hold -> hold.toBuilder().setInterrupted(!isBrief(hold)).build());
    }

    /** After time that the steady clock has missed. */
    ActuatorHolds olderBy(long missedUs) {
        return with(hold -> hold.toBuilder()
                .setSinceSteadyUs(hold.getSinceSteadyUs() - missedUs)
                .build());
    }

    ActuatorHolds on(String device) {
        return with(hold ->
                hold.toBuilder().setOp(hold.getOp().toBuilder().setBag(device)).build());
    }

    ActuatorHolds without(Predicate<Holding> gone) {
        return all.isEmpty()
                ? this
                : new ActuatorHolds(all.stream().filter(gone.negate()).toList());
    }

    private ActuatorHolds with(UnaryOperator<Holding> change) {
        return all.isEmpty() ? this : new ActuatorHolds(all.stream().map(change).toList());
    }
}
