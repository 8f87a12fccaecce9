package org.rouse.proxy;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.rouse.messages.WiredSpecs;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.KnownOutput;
import org.rouse.messages.proto.Lease;
import org.rouse.messages.proto.LeaseRequest;
import org.rouse.messages.proto.LostCommand;
import org.rouse.platform.Loop;

/**
 * Whether this gateway may still write to the equipment, which may have been given to another while it hung or was cut off.
 *
 * <p>A write needs a lease from the shard. The end of a hold must not wait for coordinators, so it is enough for that to have watched
 * the registers ever since a lease: another gateway's write would have shown as an override. Equipment that was silent meanwhile and
 * shows the same again has had no other writer that matters. But a silence longer than a lease may have been this gateway's own network,
 * so the shard then gets as long again to say that the equipment has moved.
 */
final class WriteLease {
    private static final long ASK_AGAIN_US = 500_000;
    /** The reading of a point that is overridden, or was never written, may be restless, and the shard logs each that it is told. */
    private static final long READING_AGAIN_US = 2_000_000;
    /** A shard logs nothing of a request until its cluster's version allows. */
    private static final long IDLE_REQUEST_US = 60_000_000;

    /** The shard first has the other equipment of an interlock read, and that may have to be written too. */
    private static final long USUAL_WAIT_US = 5_000_000;

    private static final long LONG_AGO = Long.MIN_VALUE / 2;

    private final Loop loop;
    private final Consumer<GatewayItem.Builder> shard;
    private long untilUs = LONG_AGO;

    /** A lease that was asked for before this time was granted on positions that no longer stand. */
    private long movedUs = LONG_AGO;

    private long grantAskedUs = LONG_AGO;
    private long withheldSinceUs = Long.MAX_VALUE;
    private long renewUs = LONG_AGO;
    private long askedUs = LONG_AGO;
    private long surveyedUs = LONG_AGO;
    /** Since when the registers have been seen to hold what this gateway wrote, and nothing else. */
    private long watchedSinceUs = Long.MAX_VALUE;

    private long lastsUs;
    private long polledUs = LONG_AGO;
    /** When the equipment last came back from a silence that was longer than a lease. */
    private long returnedUs = LONG_AGO;

    private List<LostCommand> lost = List.of();
    private List<LostCommand> toldLost = List.of();
    /** The points that no answer since {@code movedUs} has allowed. */
    private final Set<String> withheld = new HashSet<>();

    private int toldIncarnation;
    private List<KnownOutput> told = List.of();

    WriteLease(Loop loop, Consumer<GatewayItem.Builder> shard) {
        this.loop = loop;
        this.shard = shard;
    }

    void sessionOpened() {
        askedUs = LONG_AGO;
    }

    /** The registers have lost their commands, so the shard is to judge by their interlocks before any is written again. */
    void askAnew() {
        // A request of this very instant may have left already, and its answer must not count.
        movedUs = Math.max(movedUs, Math.max(loop.nowUs(), askedUs + 1));
        askedUs = LONG_AGO;
        withheld.clear();
    }

    /** These are to be written again. An answer covers only the values that its request had. */
    void mustRewrite(List<LostCommand> commands) {
        if (!commands.equals(lost)) {
            if (!Set.copyOf(lost).containsAll(commands)) {
                askAnew();
            }
            lost = commands;
            withheld.retainAll(commands.stream().map(LostCommand::getPoint).toList());
            withheldSinceUs = commands.isEmpty() ? Long.MAX_VALUE : withheldSinceUs;
        }
    }

    boolean withholds(String point) {
        return withheld.contains(point);
    }

    boolean permitsLines() {
        return isHeld() && grantAskedUs >= movedUs;
    }

    boolean isWithheldForLong() {
        return withheldSinceUs < loop.nowUs() - USUAL_WAIT_US;
    }

    void granted(Lease lease) {
        if (lease.getAskedUs() >= movedUs) {
            if (grantAskedUs < movedUs) {
                lost.forEach(command -> withheld.add(command.getPoint()));
            }
            withheld.retainAll(lease.getWithheldList());
            withheldSinceUs = withheld.isEmpty() ? Long.MAX_VALUE : Math.min(withheldSinceUs, loop.nowUs());
        }
        grantAskedUs = Math.max(grantAskedUs, lease.getAskedUs());
        lastsUs = lease.getLastsMs() * 1_000L;
        untilUs = Math.max(untilUs, lease.getAskedUs() + lastsUs);
        renewUs = untilUs - lastsUs / 2;
    }

    void surveyed(boolean asWritten, boolean afterBlindTime) {
        long nowUs = loop.nowUs();
        polled();
        watchedSinceUs = asWritten ? Math.min(watchedSinceUs, nowUs) : Long.MAX_VALUE;
        if (afterBlindTime && nowUs - surveyedUs > lastsUs) {
            returnedUs = nowUs;
        }
        surveyedUs = nowUs;
    }

    /** A request has ended, with an answer or without. A gateway that has hung for longer than a lease has not kept watch. */
    void polled() {
        if (loop.nowUs() - polledUs > lastsUs) {
            watchedSinceUs = Long.MAX_VALUE;
        }
        polledUs = loop.nowUs();
    }

    boolean isHeld() {
        return loop.nowUs() < untilUs;
    }

    boolean permitsEndOfHold() {
        return isHeld() || (watchedSinceUs < untilUs && isWatching() && !hasJustReturned());
    }

    /**
     * Asks for a lease if a write may be near or the watch has been broken, and whenever the shard lacks what has been written. In the
     * middle of a part that is told twice a second, or the log would get all the outputs for each line.
     */
    void speak(int incarnation, Supplier<List<KnownOutput>> known, boolean mayWriteSoon, boolean isMidPart) {
        long nowUs = loop.nowUs();
        if (isMidPart && isHeld() && incarnation == toldIncarnation && nowUs - askedUs < ASK_AGAIN_US) {
            return;
        }
        List<KnownOutput> outputs = known.get();
        boolean watchIsNew = (watchedSinceUs >= untilUs && watchedSinceUs != Long.MAX_VALUE) || hasJustReturned();
        boolean wanted = watchIsNew || !withheld.isEmpty() || (mayWriteSoon && (nowUs >= renewUs || !permitsLines()));
        boolean differs = !outputs.equals(told);
        boolean isNews = incarnation != toldIncarnation
                || !lost.equals(toldLost)
                || (differs && !steady(outputs).equals(steady(told)));
        if (isNews || nowUs - askedUs >= (wanted ? ASK_AGAIN_US : differs ? READING_AGAIN_US : IDLE_REQUEST_US)) {
            askedUs = Math.max(nowUs, movedUs);
            toldLost = lost;
            toldIncarnation = incarnation;
            told = outputs;
            shard.accept(GatewayItem.newBuilder()
                    .setIncarnation(incarnation)
                    .setLeaseRequest(LeaseRequest.newBuilder()
                            .setAskedUs(askedUs)
                            .addAllOutputs(outputs)
                            .addAllLost(lost)));
        }
    }

    private static List<KnownOutput> steady(List<KnownOutput> outputs) {
        return outputs.stream()
                .map(output -> (output.getOverridden() || !output.hasValue())
                        ? output.toBuilder().clearSeen().build()
                        : output)
                .toList();
    }

    private boolean hasJustReturned() {
        return returnedUs >= untilUs && loop.nowUs() - returnedUs < lastsUs;
    }

    private boolean isWatching() {
        return loop.nowUs() - surveyedUs <= WiredSpecs.LONGEST_UNREAD_US;
    }
}
