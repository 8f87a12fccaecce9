package org.rouse.shard.participant;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.WiredSpecs;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.Apart;
import org.rouse.messages.proto.Began;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Sample;
import org.rouse.messages.proto.Start;
import org.rouse.messages.proto.TxnId;
import org.rouse.rules.Names;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.Holding;
import org.rouse.shard.proto.Late;
import org.rouse.shard.proto.PendingPart;
import org.rouse.shard.proto.Settled;
import org.rouse.shard.proto.TimedPart;
import org.rouse.shard.proto.Timing;
import org.rouse.shard.state.ActuatorHolds;
import org.rouse.shard.state.DeviceState;
import org.rouse.tuples.HoldTerms;

/**
 * Judges whether the parts of a timed stage stood together, from when each was carried out.
 *
 * <p>Such a time is a span after the stage's start. A device that was told the start reports one moment. Of any other the shard knows only
 * that it had acted when it acknowledged. A verdict that the spans leave open says "may". Holds with a shared start end at a time that every
 * shard knows, so a part is judged where it is. A lone hold ends when its own device says, so there the commit's home compares the spans.
 */
public final class TimedParts {
    /** The kind of the alarm. */
    public static final String APART = "apart";

    /** An acknowledgement this soon shows that the part was in step with its stage. */
    private static final long PROMPT_MS = 1_000;

    /** Far more than any hold lasts, and safe to add to. */
    private static final long UNKNOWN_MS = 1L << 48;

    private record Span(long leastMs, long mostMs) {}

    private final LeaderContext context;

    public TimedParts(LeaderContext context) {
        this.context = context;
    }

    public static String sentence(Apart apart) {
        return "On " + apart.getDevice() + ", " + apart.getText() + ".";
    }

    /** Nobody knows how long a shard was without power. That ends a brief hold, as a device's own power cut does. */
    static Start start(TimedPart part) {
        Timing timing = part.getTiming();
        boolean ends = timing.getCrossedOutage() && timing.getShared() && HoldTerms.isBrief(part.getShortestMs());
        return Start.newBuilder()
                .setAtUs(timing.getStartSteadyUs()
                        - (ends ? Math.min(part.getLongestMs(), HoldTerms.LONGEST_BRIEF_MS) + PROMPT_MS : 0) * 1000)
                .setShared(timing.getShared())
                .setAtLatest(timing.getCrossedOutage())
                .build();
    }

    static String whyDropped(TimedPart part, Began began) {
        if (began.getUnshown()) {
            return "its equipment accepted a small change and did not move; if it rounds, give the point a tolerance";
        }
        if (part.getShortestMs() == 0) {
            return "its command ran out, or was replaced, before its output had taken it";
        }
        return part.getTiming().getCrossedOutage() && began.getInexact()
                ? "the coordinators were without power, so a timed hold of it counted as over, and moved nothing"
                : "a timed hold of it was over before its output had taken it";
    }

    /** Judges a timed part's acknowledgement. It must come before the log has that, and in the same entry. */
    void acknowledged(DeviceSpec device, PendingPart part, @Nullable Began began) {
        TimedPart timed = part.getTimed();
        Timing timing = timed.getTiming();
        String name = part.getCommittedAs().isEmpty() ? device.getName() : part.getCommittedAs();
        boolean exact =
                began != null && !began.getInexact() && !(WiredSpecs.isWired(device) && timing.getCrossedOutage());
        boolean sharesStart = timing.getShared() && timed.getShortestMs() > 0;
        Began told = began == null || (sharesStart && !exact) ? Began.getDefaultInstance() : began;
        Span holds = span(timing, told.getHoldsMs(), exact);
        Span commands = span(timing, told.getCommandsMs(), exact);
        // The shard ends a long hold on time, whenever it began.
        boolean mayBeOutOfStep =
                (began != null || timing.getCrossedOutage() || HoldTerms.isBrief(timed.getShortestMs()))
                        ? holds.mostMs > 0
                        : (holds.mostMs >= timed.getShortestMs() && !part.getInSnapshot());
        if (sharesStart && !exact && mayBeOutOfStep && (began == null || !began.getDropped())) {
            report(
                    timing,
                    name,
                    "its hold of " + txn(timing) + " may not end together with the others, because "
                            + (timing.getCrossedOutage()
                                    ? "the coordinators were without power before it was acknowledged"
                                    : "it was acknowledged late, and the device could not tell when its stage had started"));
        }
        if (timing.getShared() && timed.getCommands()) {
            compare(timing, name, commands, new Span(0, 0), false);
        } else if (!timing.getShared()) {
            // On the radio all of one part takes effect at once.
            boolean withTheHold = timed.getShortestMs() > 0 && !WiredSpecs.isWired(device);
            if (timed.getShortestMs() > 0 && holds.mostMs > unremarkableMs(timing)) {
                note(timing, name, true, holds);
            }
            if (timed.getCommands() && !withTheHold && commands.mostMs >= timing.getShortestMs()) {
                note(timing, name, false, commands);
            }
        }
    }

    /**
     * Notes the holds that a boot or a join at this time has interrupted, before the log has it. The holds of a part that
     * is pending may not have begun, so its device {@linkplain #reported says} which had.
     */
    void restarted(String device, long atUs, boolean briefOnesGoOn, String how) {
        DeviceState state = context.state().device(device);
        for (Holding hold : state.holds()) {
            // Older firmware does not report the end of a brief hold, but any later sample shows that it had power
            // then.
            if (!state.pending().containsKey(hold.getOp().getNumber())
                    && atUs >= hold.getSinceSteadyUs()
                    && (!ActuatorHolds.isBrief(hold) || state.sampledUs() < ActuatorHolds.endsUs(hold, atUs))) {
                interrupted(device, hold, atUs, briefOnesGoOn, how);
            }
        }
    }

    /** Looks for a hold that was in force when the power failed, in a reading that the log is about to get. */
    void reported(String device, long atUs, Sample reading) {
        for (Holding hold : context.state().device(device).holds()) {
            if (reading.getValue().equals(Protos.data(HoldTerms.interruptionOf(ActuatorHolds.id(hold))))) {
                interrupted(device, hold, atUs, false, "lost power");
            }
        }
    }

    /** An output keeps its position without power, and a brief hold ends when that returns. The other outputs follow neither. */
    private void interrupted(String device, Holding hold, long backUs, boolean briefOnesGoOn, String how) {
        if (!hold.getShared()) {
            return;
        }
        long lateMs = (backUs - ActuatorHolds.endsUs(hold, backUs)) / 1000;
        String point = ActuatorHolds.point(hold);
        if (lateMs > PROMPT_MS) {
            raise(
                    device,
                    "it " + how + " and was back only after the end of its hold, so " + point
                            + " may have stayed held when the outputs that were held with it had fallen back");
        } else if (lateMs < -PROMPT_MS && ActuatorHolds.isBrief(hold) && !briefOnesGoOn) {
            raise(
                    device,
                    "it " + how + ", which ends a brief hold, so " + point
                            + " may have fallen back while the outputs that were held with it ran on");
        }
    }

    /** Compares the late commands of a commit whose home this is with their lone holds, once those are acknowledged too. */
    public void review(TxnId txn) {
        Settled known = context.state().unapplied().of(txn);
        for (Late command : txn.getHome().equals(context.building()) ? known.getLateList() : List.<Late>of()) {
            Timing timing = command.getTiming();
            // The lists name devices, so beyond the first stage they may speak of another line than the hold.
            boolean isDropped = known.getDroppedList().contains(timing.getHolder());
            boolean isSuperseded = known.getSupersededList().contains(timing.getHolder());
            if (!command.getOfHold()
                    && !(isDropped && timing.getStage().getNumber() == 0)
                    && known.getApartList().stream()
                            .noneMatch(apart -> apart.getDevice().equals(command.getDevice()))
                    && isHoldAcknowledged(timing)) {
                Span hold = known.getLateList().stream()
                        .filter(late ->
                                late.getOfHold() && late.getTiming().getStage().equals(timing.getStage()))
                        .map(TimedParts::spanOf)
                        .findAny()
                        .orElseGet(() -> new Span(0, unremarkableMs(timing)));
                compare(
                        timing,
                        command.getDevice(),
                        spanOf(command),
                        isDropped ? new Span(hold.leastMs, UNKNOWN_MS) : hold,
                        isDropped || isSuperseded);
            }
        }
    }

    private Span span(Timing timing, long toldMs, boolean exact) {
        long leastMs = Math.max(0, Math.min(toldMs, UNKNOWN_MS));
        if (exact || timing.getCrossedOutage()) {
            return new Span(leastMs, exact ? leastMs : UNKNOWN_MS);
        }
        long sinceMs = Math.max(leastMs, (context.steadyUs() - timing.getStartSteadyUs()) / 1000);
        return new Span(leastMs, sinceMs <= PROMPT_MS ? leastMs : sinceMs);
    }

    private static Span spanOf(Late late) {
        return new Span(late.getLeastMs(), late.getMostMs());
    }

    /** A lone hold that began within this time is not worth a fact. */
    private static long unremarkableMs(Timing timing) {
        return Math.min(PROMPT_MS / 2, timing.getShortestMs() / 4);
    }

    private boolean isHoldAcknowledged(Timing timing) {
        TxnId txn = timing.getStage().getTxn();
        String building = Names.building(timing.getHolder());
        if (building.equals(context.building())) {
            return !owes(PendingParts.of(context, txn), timing);
        }
        return context.state().deliveries().getOrDefault(txn, List.of()).stream()
                .filter(delivery -> delivery.getBuilding().equals(building))
                .allMatch(delivery -> delivery.hasLast() && !owes(delivery.getLast(), timing));
    }

    private static boolean owes(Settled report, Timing timing) {
        return report.getStage() <= timing.getStage().getNumber()
                && (report.getPendingList().contains(timing.getHolder())
                        || report.getOverdueList().contains(timing.getHolder()));
    }

    private void compare(Timing timing, String device, Span command, Span hold, boolean mayBeGivenUp) {
        String subject = "its command of " + txn(timing);
        String ended = " after the hold on " + timing.getHolder() + " had ended"
                + (mayBeGivenUp ? " or been given up" : "") + ", so the two ";
        if (command.leastMs >= hold.mostMs + timing.getShortestMs()) {
            report(timing, device, subject + " came" + ended + "never stood together");
        } else if (command.mostMs >= hold.leastMs + timing.getShortestMs()) {
            report(timing, device, subject + " may have come" + ended + "may never have stood together");
        }
    }

    private void note(Timing timing, String device, boolean ofHold, Span span) {
        Late.Builder late = Late.newBuilder()
                .setTiming(timing)
                .setDevice(device)
                .setOfHold(ofHold)
                .setLeastMs(span.leastMs)
                .setMostMs(span.mostMs);
        context.log().record(Fact.newBuilder().setTimed(news(timing).addLate(late)));
    }

    private void report(Timing timing, String device, String text) {
        context.log()
                .record(Fact.newBuilder()
                        .setTimed(news(timing)
                                .addApart(Apart.newBuilder().setDevice(device).setText(text))));
        raise(device, text);
    }

    private void raise(String device, String text) {
        context.log()
                .record(Fact.newBuilder()
                        .setRaised(Alarm.newBuilder()
                                .setKind(APART)
                                .setSubject(device)
                                .setText(text)
                                .setSinceUs(context.loop().wallUs())));
    }

    private static Settled.Builder news(Timing timing) {
        return Settled.newBuilder().setTxn(timing.getStage().getTxn());
    }

    private static String txn(Timing timing) {
        return Protos.text(timing.getStage().getTxn());
    }
}
