package org.rouse.gateway.cell;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.gateway.shards.Session;
import org.rouse.messages.Units;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.wire.Downlink;
import org.rouse.wire.Fragments;

/**
 * A device as its gateway knows it. It can be owed three things: its {@link #parts}; an {@link #errands errand}, which
 * like a part is repeated until the device answers; and {@link #packReplies replies} to what it has just said, which
 * are sent once, since the device asks again.
 */
public final class Peer {
    private static final int ATTEND_FOR_MS = 12_000;
    /** The shard repeats a probe about every five seconds, so this outlasts the next one. */
    static final long ATTENTIVE_ENOUGH_US = 6_000_000;

    final TreeMap<Long, Part> parts = new TreeMap<>();
    final UnloggedSamples samples = new UnloggedSamples();
    final Joining joining = new Joining();
    int incarnation;
    /** The older incarnation in which the device was last heard, or zero. */
    int staleIncarnation;

    long floor;
    long heardUs = Long.MIN_VALUE / 2;
    long probedSinceUs;
    long probedUntilUs = Long.MIN_VALUE;
    long urgentUntilUs = Long.MIN_VALUE;
    long offerClockAheadUs;
    boolean owesGroups;
    boolean owesLogged;
    boolean onAir;

    @Nullable
    Session session;

    private final long hardwareId;
    private final PathEstimate path = new PathEstimate();
    private final Silence silence = new Silence();
    private Windows windows;
    private DeviceSpec spec;
    private final ArrayDeque<Downlink> replies = new ArrayDeque<>(1);

    Peer(DeviceSpec spec) {
        this.spec = spec;
        this.hardwareId = Units.hardwareId(spec);
        this.windows = new Windows(spec.getWakePeriodMs() * 1_000L, path);
    }

    public int address() {
        return spec.getAddress();
    }

    public long hardwareId() {
        return hardwareId;
    }

    public DeviceSpec spec() {
        return spec;
    }

    public boolean hearsCalls() {
        return spec.getOnDemand();
    }

    public long floor() {
        return floor;
    }

    public PathEstimate path() {
        return path;
    }

    public Silence silence() {
        return silence;
    }

    public Windows windows() {
        return windows;
    }

    /** The time by which its offers are dated. */
    public long offerTimeUs(long nowUs) {
        return nowUs + offerClockAheadUs;
    }

    /** Whether this gateway may send to it now. */
    public boolean isServed() {
        return onAir && session != null;
    }

    /** In the order of their numbers. */
    public Collection<Part> parts() {
        return parts.values();
    }

    public @Nullable Part part(long number) {
        return parts.get(number);
    }

    /** A device gathers the pieces of one item at a time, so later large parts wait for the first. */
    public boolean maySend(Part part) {
        return !part.isLarge() || parts.headMap(part.number()).values().stream().noneMatch(Part::isLarge);
    }

    /** The release has been sent often enough. */
    public void released(Part part) {
        if (part.stage() == Part.Stage.RELEASING) {
            parts.remove(part.number(), part);
        }
    }

    /** Whether it has said something that the gateway has yet to answer. */
    public boolean hasReplies() {
        return owesLogged || !replies.isEmpty();
    }

    /** Whether some sample of it waits for the log. */
    public boolean hasUnloggedSamples() {
        return !samples.isEmpty();
    }

    /** Offers the replies in turn, and keeps those from the first that is refused. True if none is left. */
    public boolean packReplies(Predicate<Downlink> taker) {
        while (!replies.isEmpty() && taker.test(replies.element())) {
            replies.remove();
        }
        owesLogged = owesLogged && !(replies.isEmpty() && taker.test(logged()));
        return !hasReplies();
    }

    public Downlink logged() {
        return new Downlink.Logged(address(), incarnation, samples.logged());
    }

    public boolean hasErrand(long nowUs) {
        return owesGroups || isProbed(nowUs);
    }

    public List<Downlink> errands(long nowUs) {
        List<Downlink> errands = new ArrayList<>();
        if (owesGroups) {
            errands.add(new Downlink.Groups(address(), spec.getGroupsList()));
        }
        if (isProbed(nowUs)) {
            if (staleIncarnation != 0) {
                // As a reply to the pong it would find the device asleep.
                errands.add(new Downlink.Rejoin(address(), staleIncarnation));
            }
            // A device whose replies are lost can be locked without the gateway knowing.
            errands.add(new Downlink.Floor(address(), floor));
            errands.add(hearsCalls() ? new Downlink.Ping(address(), 1) : attend(ATTEND_FOR_MS, nowUs < urgentUntilUs));
        }
        return errands;
    }

    public Downlink attend(int forMs) {
        return attend(forMs, false);
    }

    private Downlink attend(int forMs, boolean forSafety) {
        return new Downlink.Attend(address(), forMs, Windows.ATTEND_PERIOD_MS, windows.attendListenMs(), forSafety);
    }

    /** For a device that hears no calls: the earliest time at which a frame may find it listening. */
    public long nextListensUs(long nowUs) {
        long soughtSinceUs = isProbed(nowUs) ? probedSinceUs : nowUs;
        for (Part part : parts.values()) {
            soughtSinceUs = Math.min(soughtSinceUs, part.sinceUs());
        }
        return windows.nextUs(nowUs, soughtSinceUs);
    }

    /**
     * A try has gone unanswered, on a channel that had room for the answer. The shard is told once that is hardly
     * chance.
     */
    public void unanswered(long nowUs, double chanceOfAnswer) {
        silence.unanswered(nowUs, chanceOfAnswer);
        if (silence.isSilent()) {
            tell(item().setSilent(true));
            if (!hearsCalls()) {
                // Its phase may be wrong. Tries that were paced would never find the right one; sweeps have their own
                // pace.
                windows.forget();
                silence.unpace();
            }
        }
    }

    boolean isProbed(long nowUs) {
        return nowUs < probedUntilUs;
    }

    void respecify(DeviceSpec next) {
        owesGroups |= incarnation != 0 && !next.getGroupsList().equals(spec.getGroupsList());
        if (next.getWakePeriodMs() != spec.getWakePeriodMs()) {
            windows = new Windows(next.getWakePeriodMs() * 1_000L, path);
        }
        spec = next;
    }

    /** Replaces any earlier answer to a join, or to a frame of an old incarnation. */
    void reply(Downlink item) {
        replies.clear();
        replies.addAll(Fragments.split(item));
    }

    GatewayItem.Builder item() {
        return GatewayItem.newBuilder().setDevice(address()).setIncarnation(incarnation);
    }

    void tell(GatewayItem.Builder item) {
        if (session != null) {
            session.send(item.build());
        }
    }
}
