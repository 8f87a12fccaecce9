package org.rouse.shard.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Verb;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.HoldDated;
import org.rouse.shard.proto.Holding;
import org.rouse.tuples.HoldTerms;
import org.rouse.tuples.Value;

/**
 * The holds on one device's outputs, oldest first. A brief one is the device's to end, and is forgotten here some time after. It
 * counts from its commit, unless its device reports that it began later.
 * A long one stays until its device says that it has run out or a commit releases it, since a device that has lost power cannot
 * tell when its time is up.
 *
 * <p>No hold may end early. So a long one's time starts only once its device is known to have it, and runs on the steady clock alone.
 */
public record ActuatorHolds(List<Holding> all) {
    /** A device reports the beginning of a brief hold only if that is half a second late, so it may end the hold later than is known here. */
    public static final long BRIEF_MAY_LAG_US = 1_000_000;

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

    /** On the steady clock, as far as is known at {@code nowUs}. */
    public static long endsUs(Holding hold, long nowUs) {
        long sinceUs = hold.getUndated() ? nowUs : hold.getSinceSteadyUs();
        return isTimed(hold) ? sinceUs + (hold.getOp().getLastsMs() - hold.getSurplusMs()) * 1000 : Long.MAX_VALUE;
    }

    /** A brief hold ends when its device joins again, as every device does after a pause. */
    public static boolean outlastsAJoin(Holding hold, long nowUs) {
        return !isBrief(hold) && endsUs(hold, nowUs) > nowUs;
    }

    public static long id(Holding hold) {
        return hold.getOp().getEntry().getId();
    }

    public static String point(Holding hold) {
        return hold.getOp().getEntry().getTuple().getFields(0).getText();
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

    /** The most that is left of each brief hold that is not over, by its id. */
    public static Map<Long, Integer> leftOfBriefMs(List<Holding> holds, long nowUs) {
        return holds.stream()
                .filter(hold -> isBrief(hold) && endsUs(hold, nowUs) > nowUs)
                .collect(Collectors.toMap(
                        ActuatorHolds::id, hold -> (int) ((endsUs(hold, nowUs) - nowUs + 999) / 1000)));
    }

    /** After a committed hold or release. A gateway that restarts asks the shard what is left of wired equipment's brief holds. */
    ActuatorHolds after(Op claim, long steadyUs, long lagUs, boolean wired, Predicate<Long> isPending) {
        List<Holding> next = new ArrayList<>(all);
        next.removeIf(hold -> Ops.replaces(claim, hold.getOp())
                || (isBrief(hold)
                        && endsUs(hold, steadyUs) <= steadyUs - lagUs
                        && !isPending.test(hold.getOp().getNumber())));
        if (claim.getVerb() == Verb.HOLD) {
            Holding made =
                    Holding.newBuilder().setOp(claim).setSinceSteadyUs(steadyUs).build();
            next.add(made.toBuilder()
                    .setUndated(isTimed(made) && (wired || !isBrief(made)))
                    .build());
        }
        return new ActuatorHolds(next);
    }

    /** After a boot or a join. The brief holds of some parts go on, such as those that are still pending. */
    ActuatorHolds interrupted(Predicate<Long> goesOn) {
        return without(hold -> isBrief(hold) && !goesOn.test(hold.getOp().getNumber()))
                .with(hold -> hold.toBuilder().setInterrupted(!isBrief(hold)).build());
    }

    /** After time that the steady clock has missed, as entries before version 3 count it. */
    ActuatorHolds olderBy(long missedUs) {
        return with(hold -> hold.toBuilder()
                .setSinceSteadyUs(hold.getSinceSteadyUs() - missedUs)
                .build());
    }

    /** After a reading of an actuator, which says that a hold ran out or began at that time. */
    ActuatorHolds reported(Value news, long steadyUs) {
        return without(hold -> isTimed(hold) && news.equals(Value.of(id(hold))))
                .with(hold -> isBrief(hold) && news.equals(Value.of(HoldTerms.beginningOf(id(hold))))
                        ? hold.toBuilder().setSinceSteadyUs(steadyUs).build()
                        : hold);
    }

    ActuatorHolds dated(long id, long steadyUs) {
        return with(hold -> id(hold) != id
                ? hold
                : hold.toBuilder().setSinceSteadyUs(steadyUs).clearUndated().build());
    }

    ActuatorHolds sharing(long id, long startUs) {
        return dated(id, startUs)
                .with(hold -> id(hold) == id ? hold.toBuilder().setShared(true).build() : hold);
    }

    /** After a part is dropped, which has an alarm of its own. */
    ActuatorHolds unshared(long number) {
        return with(hold -> hold.getOp().getNumber() == number
                ? hold.toBuilder().clearShared().build()
                : hold);
    }

    ActuatorHolds shortened(long id, int byMs) {
        return with(hold -> id(hold) != id || byMs <= 0 || byMs >= hold.getOp().getLastsMs()
                ? hold
                : hold.toBuilder().setSurplusMs(byMs).build());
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
