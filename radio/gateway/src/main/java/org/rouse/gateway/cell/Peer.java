package org.rouse.gateway.cell;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.gateway.shards.Session;
import org.rouse.messages.Units;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.Start;
import org.rouse.wire.Cover;
import org.rouse.wire.Downlink;
import org.rouse.wire.Fragments;
import org.rouse.wire.GatewayLink;
import org.rouse.wire.OfferClock;
import org.rouse.wire.ShortNumbers;
import org.rouse.wire.ShortUplink;

/**
 * A device as its gateway knows it. It can be owed four things: its {@link #parts}; an {@link #errands errand}, which like
 * a part is repeated until the device answers; word that its samples are {@link #logged}; and a {@link #packReplies reply}
 * to its joining. It asks again for the last two, so they may be given up.
 */
public final class Peer {

    /** The shard repeats a probe about every five seconds, so this outlasts the next one. */
    static final long ATTENTIVE_ENOUGH_US = 6_000_000;

    private static final long FIRST_RETRY_PAUSE_US = 15_000;
    private static final long LONGEST_RETRY_PAUSE_US = 500_000;

    final PartBook parts = new PartBook();
    final UnloggedSamples samples = new UnloggedSamples();
    final JoinHandshake joining = new JoinHandshake();
    final ShortNumbers.Sender numbers = new ShortNumbers.Sender();
    int place;
    int incarnation;

    /** The older incarnation in which the device was last heard, or zero. */
    int staleIncarnation;

    /** As in {@link org.rouse.messages.proto.Member}. */
    int formerIncarnation;

    long formerSample;

    long floor;

    /** The highest number that it has been heard to lock or finish. */
    long highestHeard;

    /** It has said that this number and all lower ones are over. */
    long overThrough;

    /** Whether it has said, in this session, which numbers are over. */
    boolean saidOver;

    long heardUs = Long.MIN_VALUE / 2;

    /** The count of its newest frame, and when that came. */
    long newestCount = Downlink.StageAge.NONE_HEARD;

    long newestCountUs;

    long enrolledUs;
    long probedSinceUs;
    long probedUntilUs = Long.MIN_VALUE;

    /** Until then some probe is more than routine, and some is for safety. */
    long soughtUntilUs = Long.MIN_VALUE;

    long urgentUntilUs = Long.MIN_VALUE;

    /** When it was first sought for safety after it had last been heard. */
    long urgentSinceUs = Long.MIN_VALUE;

    /** Until then it is pinged for the time of its windows, whatever else it says. */
    long phaseWantedUntilUs = Long.MIN_VALUE;

    /** It has been met in its window, and its shard is told so at this time. */
    long tellsMeetingUs = Long.MIN_VALUE;

    long offerClockAheadUs;

    final StampOrigin stamps = new StampOrigin();
    final FrameAges frameAges = new FrameAges();
    final SpokenVersion spoken = new SpokenVersion();
    final SpokenMark mark = new SpokenMark();
    final OfferWaste offerWaste = new OfferWaste();

    boolean owesGroups;
    boolean knowsGroups;
    boolean loggedNews;
    final TimesLeft timesLeft = new TimesLeft();
    final HoldEnds holdEnds = new HoldEnds();
    boolean onAir;
    boolean ofSafetyRule;

    /** What its shard was last told of its path and of its protocol's version. */
    int toldHops;

    int toldLossPercent;
    int toldSlowerPercent;
    int toldVersion;

    @Nullable
    Session session;

    private final long hardwareId;
    private final PathEstimate path;
    private final RetryBackoff retryBackoff = new RetryBackoff();
    private ListenWindows listenWindows;
    private DeviceSpec spec;
    private final int address;
    private boolean hearsCalls;
    private List<Downlink> reply = List.of();
    private int replyItemsPacked;

    Peer(DeviceSpec spec, PathEstimate path) {
        this.spec = spec;
        this.path = path;
        this.address = spec.getAddress();
        this.hearsCalls = spec.getOnDemand();
        this.hardwareId = Units.hardwareId(spec);
        this.listenWindows = new ListenWindows(spec.getWakePeriodMs() * 1_000L, path);
    }

    public int address() {
        return address;
    }

    /** How many devices its cell knew of before this one. */
    public int place() {
        return place;
    }

    public long hardwareId() {
        return hardwareId;
    }

    public DeviceSpec spec() {
        return spec;
    }

    public boolean hearsCalls() {
        return hearsCalls;
    }

    /** Whether it was last heard in the newest version of the protocol. */
    public boolean knowsNewItems() {
        return spoken.heard == GatewayLink.VERSION;
    }

    public boolean has(PointSpec.Role role) {
        for (int point = 0; point < spec.getPointsCount(); point++) {
            if (spec.getPoints(point).getRole() == role) {
                return true;
            }
        }
        return false;
    }

    /** Whether a {@code safety} rule names it. */
    public boolean isUrgent() {
        return ofSafetyRule;
    }

    public long floor() {
        return floor;
    }

    public PathEstimate path() {
        return path;
    }

    public RetryBackoff retryBackoff() {
        return retryBackoff;
    }

    public ListenWindows listenWindows() {
        return listenWindows;
    }

    /** The time by which its offers are dated. */
    public long offerTimeUs(long nowUs) {
        return nowUs + offerClockAheadUs;
    }

    /** Whether its copy of the offer clock has seemed to be far behind since the last call. */
    public boolean takeOwedClock() {
        return frameAges.takeOwedClock();
    }

    public OfferWaste offerWaste() {
        return offerWaste;
    }

    /** Whether this gateway may send to it now. */
    public boolean isServed() {
        return onAir && session != null;
    }

    /** In the order of their numbers. The caller must not write to the array, which later changes leave as it is. */
    public Part[] parts() {
        return parts.all();
    }

    public boolean hasPart(Predicate<Part> wanted) {
        return isAny(parts.all(), wanted);
    }

    public @Nullable Part part(long number) {
        return parts.get(number);
    }

    /** A device gathers the pieces of one item at a time, so later large parts wait for the first. */
    public boolean maySend(Part part) {
        return !part.isLarge() || !isAny(parts.below(part.number()), Part::isLarge);
    }

    /** When a part that was answered "retry" is worth asking again. It most likely waits for a lower one. */
    public long retryUs(Part part, long nowUs) {
        boolean followsAsked = isAny(parts.below(part.number()), earlier -> earlier.stage() == Part.Stage.ASKING);
        long pauseUs = Math.min(FIRST_RETRY_PAUSE_US + (nowUs - part.sinceUs()) / 4, LONGEST_RETRY_PAUSE_US);
        return followsAsked ? nowUs : nowUs + pauseUs;
    }

    /** The release has been sent often enough. */
    public void released(Part part) {
        if (part.stage() == Part.Stage.RELEASING) {
            parts.remove(part);
        }
    }

    public boolean hasReplies() {
        return !reply.isEmpty();
    }

    /** Packs as much of the reply as fits, at most once. It is done with once it has gone this many times. */
    public void packReplies(OutgoingFrame frame, int copies) {
        while (hasReplies() && frame.add(this, reply.get(replyItemsPacked % reply.size()))) {
            if (++replyItemsPacked % reply.size() == 0) {
                reply = replyItemsPacked < copies * reply.size() ? reply : List.of();
                return;
            }
        }
        if (hasReplies() && reply.get(0) instanceof Downlink.Logged) {
            replyItemsPacked -= replyItemsPacked % reply.size();
        }
    }

    /** Whether, since this was last asked, the device has had reason to wait for {@link #logged}. */
    public boolean takeLoggedNews() {
        boolean news = loggedNews;
        loggedNews = false;
        return news;
    }

    public Downlink logged() {
        return new Downlink.Logged(address(), incarnation, samples.logged());
    }

    /** Whether some sample of it waits for the log. */
    public boolean hasUnloggedSamples() {
        return !samples.isEmpty();
    }

    /** The highest sample number that is logged or has been heard. */
    public long newestSample() {
        return samples.newest();
    }

    /** A gateway that died may have owed it its groups, so it is told them again, once. */
    public void doubtGroups() {
        owesGroups |= !knowsGroups && spec.getGroupsCount() > 0;
    }

    public boolean hasErrand(long nowUs) {
        return owesGroups || isProbed(nowUs) || nowUs < phaseWantedUntilUs;
    }

    /** Whether any frame from it would end its errands. */
    public boolean isOnlyProbed(long nowUs) {
        return !owesGroups && nowUs >= phaseWantedUntilUs;
    }

    /** Whether {@code safety} work seeks it, and began to less than so long ago. Only hearing it starts that time afresh. */
    public boolean isSoughtForSafety(long withinUs, long nowUs) {
        return isProbed(nowUs) && nowUs < urgentUntilUs && nowUs < urgentSinceUs + withinUs;
    }

    /** Whether nobody waits for its errands. */
    public boolean hasOnlyRoutineErrands(long nowUs) {
        return !owesGroups && nowUs >= soughtUntilUs;
    }

    /** Whether its errands can wait for its windows, where they cost it nothing. The shard says when it can wait no longer. */
    public boolean canWaitForWindow(long nowUs) {
        return isProbed(nowUs) && hasOnlyRoutineErrands(nowUs) && listenWindows.isPhaseKnown();
    }

    public List<Downlink> errands(long nowUs) {
        List<Downlink> errands = new ArrayList<>();
        if (owesGroups) {
            errands.add(new Downlink.Groups(address(), spec.getGroupsList()));
        }
        if (isProbed(nowUs) || nowUs < phaseWantedUntilUs) {
            if (staleIncarnation != 0) {
                // As a reply to the pong it would find the device asleep.
                errands.addAll(rejoin());
            }
            // A device whose replies are lost can be locked without the gateway knowing.
            errands.add(new Downlink.Floor(address(), floor));
            boolean pings = hearsCalls() || nowUs >= soughtUntilUs;
            errands.add(
                    pings
                            ? new Downlink.Ping(address())
                            : listenWindows.attend(
                                    address(), ListenWindows.ATTEND_FOR_MS, nowUs < urgentUntilUs, nowUs));
        }
        return errands;
    }

    public Downlink attend(int forMs, long nowUs) {
        return listenWindows.attend(address(), forMs, false, nowUs);
    }

    /** The earliest time at which a frame may find it listening without a call. */
    public long nextListensUs(long nowUs) {
        long soughtSinceUs = isProbed(nowUs) ? probedSinceUs : nowUs;
        for (Part part : parts.all()) {
            soughtSinceUs = Math.min(soughtSinceUs, part.sinceUs());
        }
        return listenWindows.nextUs(nowUs, soughtSinceUs);
    }

    /**
     * A try has gone unanswered, on a channel that had room for the answer. The shard is told once that is hardly
     * chance.
     */
    public void unanswered(long nowUs, double chanceOfAnswer) {
        retryBackoff.unanswered(nowUs, chanceOfAnswer);
        if (retryBackoff.isSilent()) {
            tell(item().setSilent(true));
            if (!hearsCalls()) {
                // Its phase may be wrong. Tries that were paced would never find the right one; sweeps have their own
                // pace.
                listenWindows.doubt(nowUs);
                retryBackoff.unpace();
            }
        }
    }

    /** A frame of an earlier life may have come late, and a search for a device's windows never shows it silent. */
    boolean mayBeInAnotherLife(long nowUs) {
        return retryBackoff.isSilent() || (staleIncarnation != 0 && isProbed(nowUs));
    }

    int radioVersion() {
        return spoken.next(retryBackoff.isSilent());
    }

    Downlink.StageAge ageOf(Start start, long nowUs) {
        long heardAgoMs = newestCount == Downlink.StageAge.NONE_HEARD ? 0 : (nowUs - newestCountUs) / 1_000;
        return new Downlink.StageAge(
                start.getShared(),
                start.getAtLatest(),
                Math.max(0, nowUs - start.getAtUs()) / 1_000,
                newestCount,
                heardAgoMs);
    }

    boolean isProbed(long nowUs) {
        return nowUs < probedUntilUs;
    }

    /** What a short frame from it most likely leaves out. */
    ShortUplink.Guess guess(long nowUs) {
        return new ShortUplink.Guess() {
            @Override
            public long nextNumber() {
                return Math.max(floor, highestHeard + 1);
            }

            @Override
            public long newestSample() {
                return samples.newest();
            }

            @Override
            public int clock() {
                return OfferClock.at(offerTimeUs(nowUs));
            }

            @Override
            public @Nullable Cover cover(int point) {
                return point < spec.getPointsCount() ? MessageTranslator.cover(point, spec.getPoints(point)) : null;
            }
        };
    }

    /** From a frame that has just come. */
    void learnWindows(long nowUs, int windowInMs, int attentiveMs, boolean isPrompt, int mayHaveWaitedMs) {
        listenWindows.learn(nowUs - path.crossingUs(), windowInMs, attentiveMs, isPrompt, mayHaveWaitedMs * 1_000L);
        phaseWantedUntilUs = Long.MIN_VALUE;
        if (hearsCalls()) {
            listenWindows.trust();
        }
    }

    void respecify(DeviceSpec next) {
        owesGroups |= incarnation != 0 && !next.getGroupsList().equals(spec.getGroupsList());
        if (next.getWakePeriodMs() != spec.getWakePeriodMs()) {
            listenWindows = new ListenWindows(next.getWakePeriodMs() * 1_000L, path);
        }
        spec = next;
        hearsCalls = next.getOnDemand();
        offerWaste.allow(next.getAllowanceUa());
    }

    /** A piece may be of a prepare too. */
    boolean isAnswerToJoin(Downlink item) {
        return item instanceof Downlink.Challenge
                || item instanceof Downlink.Welcome
                || (item instanceof Downlink.Fragment && reply.contains(item));
    }

    /** Replaces any earlier answer to a join, or to a frame of an old incarnation. */
    void reply(Downlink item) {
        reply = Fragments.split(item);
        replyItemsPacked = 0;
    }

    void replyRejoin() {
        reply = rejoin();
        replyItemsPacked = 0;
    }

    /** After a pause the device is first told which of its samples have been seen, in the same frame. */
    private List<Downlink> rejoin() {
        Downlink rejoin = new Downlink.Rejoin(address(), staleIncarnation);
        long seen = staleIncarnation == formerIncarnation ? formerSample : 0;
        return formerIncarnation == 0
                ? List.of(rejoin)
                : List.of(new Downlink.Logged(address(), staleIncarnation, seen), rejoin);
    }

    private static boolean isAny(Part[] parts, Predicate<Part> wanted) {
        for (Part part : parts) {
            if (wanted.test(part)) {
                return true;
            }
        }
        return false;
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
