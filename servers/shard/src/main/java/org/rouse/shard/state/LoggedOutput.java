package org.rouse.shard.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.BuildingImage;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.SafetyCommand;
import org.rouse.messages.proto.TupleData;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.Verb;
import org.rouse.shard.proto.DeviceImage;
import org.rouse.shard.proto.Holding;
import org.rouse.tuples.HoldTerms;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/**
 * What the log keeps of one actuator's point beside its base value, which is a tuple of the device's bag: its holds and its latches.
 *
 * <p>A brief hold is the device's to end, and is forgotten here some time after. It counts from its commit, unless its device reports that it
 * began later. A long one stays until its device says that it has run out or a commit releases it, since a device that has lost power cannot
 * tell when its time is up. No hold may end early, so a long one's time starts only once its device is known to have it.
 *
 * <pre>
 * no latch --a safety put is carried out--> latched --any put of another value is carried out--> no latch
 * </pre>
 *
 * @param holds oldest first, with timed ones that have run out
 * @param safety the last {@code safety} put of each source, which is a rule or all clients together, and for the interlocks the last
 *     {@code safety} hold
 */
public record LoggedOutput(String point, List<Holding> holds, List<SafetyCommand> safety) {
    public LoggedOutput {
        holds = List.copyOf(holds);
        safety = List.copyOf(safety);
    }

    static LoggedOutput plain(String point) {
        return new LoggedOutput(point, List.of(), List.of());
    }

    /** A device's outputs from the lists that its images have, in the order of their names. */
    static List<LoggedOutput> restore(List<Holding> holds, List<SafetyCommand> safety) {
        Map<String, LoggedOutput> outputs = new TreeMap<>();
        for (Holding hold : holds) {
            LoggedOutput output =
                    outputs.computeIfAbsent(pointOf(hold.getOp().getEntry().getTuple()), LoggedOutput::plain);
            outputs.put(output.point, output.withHolds(Lists.concat(output.holds, List.of(hold))));
        }
        for (SafetyCommand command : safety) {
            LoggedOutput output = outputs.computeIfAbsent(pointOf(command.getTuple()), LoggedOutput::plain);
            outputs.put(output.point, output.withSafety(Lists.concat(output.safety, List.of(command))));
        }
        return List.copyOf(outputs.values());
    }

    void saveTo(DeviceImage.Builder snapshot) {
        snapshot.addAllHoldings(holds).addAllSafetyCommands(safety);
    }

    /** A timed hold goes on from a restore for what is left of it now, since nothing says how long the backup has lain. */
    void saveTo(BuildingImage.Device.Builder backup, long steadyUs) {
        backup.addAllSafetyCommands(shifted(-steadyUs).safety);
        for (Holding hold : holds) {
            if (ActuatorHolds.outlastsAJoin(hold, steadyUs)) {
                long leftMs =
                        ActuatorHolds.isTimed(hold) ? HoldTerms.leftOfLong(ActuatorHolds.leftMs(hold, steadyUs)) : 0;
                backup.addHolds(hold.getOp().toBuilder().setLastsMs(leftMs));
            }
        }
    }

    LoggedOutput onDevice(String name) {
        return mapHolds(hold ->
                hold.toBuilder().setOp(hold.getOp().toBuilder().setBag(name)).build());
    }

    LoggedOutput withRulesRenamed(UnaryOperator<String> newName) {
        return mapSafety(command ->
                command.toBuilder().setRule(newName.apply(command.getRule())).build());
    }

    boolean isPlain() {
        return holds.isEmpty() && safety.isEmpty();
    }

    /**
     * The puts that latch it, oldest first. One counts only while it has the base value. That leaves out what earlier releases noted for
     * other ends, and what an edit has taken away.
     */
    public List<SafetyCommand> latches(@Nullable Value base) {
        return safety.stream()
                .filter(put -> !put.getIsHold()
                        && Protos.value(put.getTuple().getFields(1)).equals(base))
                .toList();
    }

    /** After a put or a {@code safety} hold. {@code latches} are those that stood until then. */
    LoggedOutput afterCommand(SafetyCommand given, boolean isSafety, List<SafetyCommand> latches) {
        List<SafetyCommand> kept = new ArrayList<>(safety);
        kept.removeIf(last -> last.getIsHold() == given.getIsHold()
                && !(latches.contains(last)
                        && last.getTuple().equals(given.getTuple())
                        && !(isSafety && last.getRule().equals(given.getRule()))));
        return withSafety(isSafety ? Lists.concat(kept, List.of(given)) : kept);
    }

    /** After a hold or a release. A gateway that restarts asks the shard what is left of wired equipment's brief holds. */
    LoggedOutput afterHold(Op op, long steadyUs, boolean wired) {
        LoggedOutput rest = without(hold -> Ops.replaces(op, hold.getOp()));
        Holding.Builder made = Holding.newBuilder()
                .setOp(op)
                .setSinceSteadyUs(steadyUs)
                .setUndated(op.getLastsMs() > 0 && (wired || !HoldTerms.isBrief(op.getLastsMs())));
        return op.getVerb() == Verb.HOLD ? rest.withHolds(Lists.concat(rest.holds, List.of(made.build()))) : rest;
    }

    LoggedOutput withLesserHoldsToBeReleased(boolean briefOnesToo) {
        return mapHolds(
                hold -> hold.getOp().getPriority() == Urgency.SAFETY || (ActuatorHolds.isBrief(hold) && !briefOnesToo)
                        ? hold
                        : hold.toBuilder()
                                .setOp(hold.getOp().toBuilder().setToBeReleased(true))
                                .build());
    }

    /** After a boot or a join. The brief holds of some parts go on, such as those that are still pending. */
    LoggedOutput interrupted(LongPredicate goesOn) {
        return without(hold ->
                        ActuatorHolds.isBrief(hold) && !goesOn.test(hold.getOp().getNumber()))
                .mapHolds(hold -> hold.toBuilder()
                        .setInterrupted(!ActuatorHolds.isBrief(hold))
                        .build());
    }

    /** After a reading of an actuator, which says that a hold ran out or began at that time. */
    LoggedOutput reported(Value news, long steadyUs) {
        return without(hold -> ActuatorHolds.isTimed(hold) && news.equals(Value.of(ActuatorHolds.id(hold))))
                .mapHolds(hold -> ActuatorHolds.isBrief(hold)
                                && news.equals(Value.of(HoldTerms.beginningOf(ActuatorHolds.id(hold))))
                        ? hold.toBuilder().setSinceSteadyUs(steadyUs).build()
                        : hold);
    }

    LoggedOutput dated(long id, long steadyUs) {
        return change(id, hold -> hold.setSinceSteadyUs(steadyUs).clearUndated().clearCrossedOutage());
    }

    /** After a time that the steady clock has missed. */
    LoggedOutput afterOutage() {
        return mapHolds(hold -> ActuatorHolds.isTimed(hold)
                ? hold.toBuilder().setCrossedOutage(true).build()
                : hold);
    }

    LoggedOutput sharing(long id, long startUs) {
        return dated(id, startUs).change(id, hold -> hold.setShared(true));
    }

    /** After a part is dropped, which has an alarm of its own. */
    LoggedOutput unshared(long number) {
        return mapHolds(hold -> hold.getOp().getNumber() == number
                ? hold.toBuilder().clearShared().build()
                : hold);
    }

    LoggedOutput shortened(long id, int byMs) {
        return change(id, hold -> byMs <= 0 || byMs >= hold.getOp().getLastsMs() ? hold : hold.setSurplusMs(byMs));
    }

    /** An edit has brought the base value within a new range, and the latches go with that. */
    LoggedOutput clamped(Tuple was, Tuple now) {
        return mapSafety(put -> Protos.tuple(put.getTuple()).equals(was)
                ? put.toBuilder().setTuple(Protos.data(now)).build()
                : put);
    }

    /** Moves the dates of its {@code safety} commands, which only release 0.4.1 reads. */
    LoggedOutput shifted(long byUs) {
        return mapSafety(command ->
                command.toBuilder().setSteadyUs(command.getSteadyUs() + byUs).build());
    }

    LoggedOutput without(Predicate<Holding> gone) {
        return withHolds(holds.stream().filter(gone.negate()).toList());
    }

    LoggedOutput withoutHolds() {
        return withHolds(List.of());
    }

    LoggedOutput mapHolds(UnaryOperator<Holding> change) {
        return withHolds(holds.stream().map(change).toList());
    }

    LoggedOutput withSafety(List<SafetyCommand> commands) {
        return new LoggedOutput(point, holds, commands);
    }

    private LoggedOutput withHolds(List<Holding> others) {
        return new LoggedOutput(point, others, safety);
    }

    private LoggedOutput mapSafety(UnaryOperator<SafetyCommand> change) {
        return withSafety(safety.stream().map(change).toList());
    }

    private LoggedOutput change(long id, UnaryOperator<Holding.Builder> change) {
        return mapHolds(hold ->
                ActuatorHolds.id(hold) == id ? change.apply(hold.toBuilder()).build() : hold);
    }

    private static String pointOf(TupleData command) {
        return command.getFieldsCount() == 0 ? "" : command.getFields(0).getText();
    }
}
