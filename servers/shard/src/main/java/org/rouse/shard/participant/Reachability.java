package org.rouse.shard.participant;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.WiredSpecs;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.Urgency;
import org.rouse.rules.AbleLines;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.cells.Cells;
import org.rouse.shard.interlock.JoinOrder;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Progress;
import org.rouse.shard.state.DeviceState;
import org.rouse.shard.state.JoinSnapshots;
import org.rouse.shard.state.LeftOut;
import org.rouse.shard.state.Lists;
import org.rouse.shard.state.Ops;

/**
 * Which devices could vote now. One that could not is sought alone, with nothing held and nobody else woken. All of
 * this is the leader's guesswork, and is learnt again after an election.
 */
final class Reachability {
    private static final long PROBE_EVERY_US = 4_000_000;
    /** A device has to stay attentive at least this long for a round to be worth starting. */
    private static final long ROUND_US = 500_000;

    private static final long RENEW_BELOW_US = 5_500_000;
    /** Firmware that is given no answer asks to join again after at most one and a half times 15 s. */
    private static final long JOINS_REPEAT_WITHIN_US = 25_000_000;

    private static final int MEETING_SLACK_MS = 1_000;

    /** Firmware first asks within 2 s of getting power. */
    private static final long ASKS_TO_JOIN_WITHIN_US = 3_000_000;

    final ReturningDevices returning;

    private final LeaderContext context;
    private final Cells cells;
    private final DeviceOrders orders;
    private final Map<String, Long> silentSince = new LinkedHashMap<>();
    private final Map<String, Long> attentiveUntil = new HashMap<>();
    private final Map<String, Long> probed = new HashMap<>();
    private final Map<String, Long> answered = new HashMap<>();
    private final Map<String, Long> askedToJoin = new HashMap<>();
    private final Set<String> awaitedToJoin = new HashSet<>();
    private final JoinOrder joinOrder;
    private final UnansweredDevices unanswered = new UnansweredDevices();
    private final Pings pings = new Pings();
    private final WindowSearches searches = new WindowSearches();

    Reachability(LeaderContext context, Cells cells, DeviceOrders orders) {
        this.context = context;
        this.cells = cells;
        this.orders = orders;
        joinOrder = new JoinOrder(context);
        returning = new ReturningDevices(context);
    }

    /**
     * Whether the device is kept from joining, and these effects only give it commands that let it join, that catch it up, or that are for {@code safety}. It cannot vote
     * before it has joined, so its recent request to join stands for its vote, and its snapshot carries the commands.
     */
    boolean joinsBy(Branch branch, DeviceSpec device, List<Effect> effects) {
        String name = device.getName();
        Long askedUs = askedToJoin.get(name);
        if (askedUs == null || context.steadyUs() - askedUs > PROBE_EVERY_US) {
            return false;
        }
        List<Effect> own = Lists.only(effects, effect -> effect.bag().equals(name));
        if (!own.stream().allMatch(effect -> effect instanceof Effect.Put || effect instanceof Effect.Hold)) {
            return false;
        }
        List<Op> ops =
                own.stream().map(effect -> Ops.op(effect, 0, branch.urgency)).toList();
        boolean catchesUp = branch.kind == WorkKind.END_OF_HOLD
                || (branch.follows != null && AbleLines.isOwed(branch.follows.getNumber()));
        if (joinOrder.waits(name)) {
            return joinOrder.wouldAdmit(name, ops) || (catchesUp && returning.keepsFromJoining(device));
        }
        boolean cannotWait =
                branch.urgency == Urgency.SAFETY && !Lists.any(ops, op -> JoinSnapshots.isFleeting(context.plan(), op));
        return (catchesUp || cannotWait) && returning.keepsFromJoining(device);
    }

    void keptFromJoining(DeviceSpec device) {
        askedToJoin.put(device.getName(), context.steadyUs());
        returning.awaited(device.getName());
        context.wakeups().signal(device.getName());
    }

    void joined(DeviceSpec device) {
        askedToJoin.remove(device.getName());
    }

    /** Whether the device is being kept from joining, and still asks. */
    boolean asksToJoin(String device) {
        Long askedUs = askedToJoin.get(device);
        return askedUs != null && context.steadyUs() - askedUs <= JOINS_REPEAT_WITHIN_US;
    }

    /** Whether an interlock keeps the device from joining, whatever it is given. */
    boolean mustWaitToJoin(String device) {
        return joinOrder.waits(device)
                && (asksToJoin(device)
                        && !returning.keepsFromJoining(
                                requireNonNull(context.plan().devices().get(device))));
    }

    /** Seeks a device whose catch-up the branch waits for, whatever its health. Says why it could not vote now, or null. */
    @Nullable
    Progress awaitCatchUp(Branch branch, DeviceSpec device) {
        returning.awaited(device.getName());
        if (asksToJoin(device.getName())) {
            return null;
        }
        String absence = absence(device);
        if (absence != null || LeftOut.absence(context.state(), device.getName()) != null) {
            probe(device, branch.urgency);
        }
        return absence == null ? null : seek(branch, List.of(device));
    }

    /**
     * Seeks the device, and returns true once it has been sought in vain since this time. A gateway tries a device that has long been silent
     * only seldom, unless the probe is for {@code safety}.
     *
     * @param isUnfit whether it counts as absent even if it answers
     */
    boolean isSoughtInVain(DeviceSpec device, long sinceUs, boolean isUnfit) {
        String name = device.getName();
        boolean seemsAbsent = isUnfit
                || silentSince.containsKey(name)
                || unanswered.isInDoubt(name)
                || !cells.reaches(device)
                || cells.halted().containsKey(device.getCell())
                || cells.isAhead(name)
                || (context.state().device(name).incarnation() == 0 && !asksToJoin(name));
        long longEnoughUs =
                device.getOnDemand() || WiredSpecs.isWired(device) ? PROBE_EVERY_US : WindowSearches.longestUs(device);
        if (seemsAbsent && context.steadyUs() - sinceUs >= longEnoughUs) {
            return true;
        }
        if (seemsAbsent
                || LeftOut.absence(context.state(), name) != null
                || context.state().device(name).pendingCount() > 0) {
            probed.computeIfPresent(name, (same, lastUs) -> lastUs < sinceUs ? null : lastUs);
            probe(device, Urgency.SAFETY);
        }
        return false;
    }

    /** A request that finds no match asks no device, and could end before the reports that wait are read. A rule is woken by them. */
    void catchUp(Branch unmet) {
        if (unmet.kind == WorkKind.REQUEST) {
            for (String bag : unmet.unboundBags()) {
                DeviceSpec device = context.plan().devices().get(bag);
                if (device != null) {
                    cells.hurryReport(device);
                }
            }
        }
    }

    /** Seeks those of the devices that could not vote now, and says why the branch must wait; or null. */
    @Nullable
    Progress seek(Branch branch, List<DeviceSpec> devices) {
        Progress.Builder wait = null;
        for (DeviceSpec device : devices) {
            String absence = absence(device);
            if (absence != null) {
                probe(device, branch.urgency);
                wait = wait != null ? wait : unready(branch, device, absence);
                if (branch.follows != null) {
                    wait.addAbsent(device.getName());
                }
            }
        }
        if (wait != null || branch.request.getMeetsNobody()) {
            return wait == null ? null : wait.build();
        }
        for (DeviceSpec device : devices) {
            if (summon(device, branch.urgency)) {
                wait = wait != null ? wait : unready(branch, device, "the device has not been met in its window");
                wait.setPatienceMs(Math.max(wait.getPatienceMs(), 2 * device.getWakePeriodMs() + MEETING_SLACK_MS));
            }
        }
        return wait == null ? null : wait.build();
    }

    /** Seeks the device if it could not vote now, and returns whether that is so. */
    boolean seekIfAbsent(DeviceSpec device, Urgency urgency) {
        boolean absent = absence(device) != null;
        if (absent) {
            pings.forget(device.getName());
            probe(device, urgency);
        }
        return absent;
    }

    /** Whether the device has answered a ping promptly since this time. One without a wake-up receiver cannot be timed, and passes. */
    boolean answersPromptly(DeviceSpec device, Urgency urgency, long sinceUs) {
        Pings.Result result = device.getOnDemand() && !WiredSpecs.isWired(device)
                ? pings.test(device, sinceUs, context.steadyUs())
                : Pings.Result.PROMPT;
        if (result == Pings.Result.DUE) {
            probed.remove(device.getName());
            context.batteryAdmission().pinged(device);
        }
        if (result == Pings.Result.DUE || result == Pings.Result.AWAITED) {
            probe(device, urgency);
        }
        return result == Pings.Result.PROMPT;
    }

    /** Seeks the device, and returns true, if it listens only in its windows and is not attentive. */
    boolean summon(DeviceSpec device, Urgency urgency) {
        return summon(device, urgency, ROUND_US);
    }

    /** While others are awaited, a device that has been met must be told to stay before it goes back to its windows. */
    void keepAttentive(DeviceSpec device, Urgency urgency) {
        summon(device, urgency, RENEW_BELOW_US);
    }

    private boolean summon(DeviceSpec device, Urgency urgency, long attentiveForUs) {
        if (device.getOnDemand() || isAttentive(device, attentiveForUs)) {
            return false;
        }
        probe(device, urgency);
        return true;
    }

    private boolean isAttentive(DeviceSpec device, long forUs) {
        return attentiveUntil.getOrDefault(device.getName(), Long.MIN_VALUE) > context.steadyUs() + forUs;
    }

    /** Nobody can seek a device that has never joined. One that has power asks to, so it is silent if it does not do that soon. */
    void awaitFirstJoin(String name) {
        if (context.plan().devices().containsKey(name)
                && context.state().device(name).incarnation() == 0
                && awaitedToJoin.add(name)) {
            context.agenda().after(ASKS_TO_JOIN_WITHIN_US, () -> {
                DeviceSpec device = context.plan().devices().get(name);
                if (awaitedToJoin.remove(name) && device != null && cells.reaches(device)) {
                    silent(device);
                    context.ticker().within(0);
                }
            });
        }
    }

    void silent(DeviceSpec device) {
        silentSince.putIfAbsent(device.getName(), context.steadyUs());
    }

    /** A part is let go that its device has never answered. */
    void unanswered(NumberedPart part) {
        unanswered.add(part.device.getName(), part.firstAskedUs, context.steadyUs());
    }

    void heard(DeviceSpec device) {
        pings.heard(device.getName(), context.steadyUs());
        searches.forget(device.getName());
        awaitedToJoin.remove(device.getName());
        boolean doubted = unanswered.forget(device.getName());
        if (silentSince.remove(device.getName()) != null || doubted) {
            probed.remove(device.getName());
            context.wakeups().signal(device.getName());
        }
    }

    void hadPower(DeviceSpec device, long sinceUs) {
        answered.put(device.getName(), sinceUs);
    }

    /** When the last of the questions of {@link SignsOfLife} was put that the device has answered. */
    long answeredUs(String device) {
        return answered.getOrDefault(device, Long.MIN_VALUE / 2);
    }

    /** A gateway has only {@code presumed} it if it knows the device to be attentive, and has not heard it. */
    void reachable(DeviceSpec device, int forMs, boolean presumed) {
        // Whoever was woken by what is known already would probe again at once, and so on without pause.
        boolean isNews = !presumed || !isAttentive(device, ROUND_US);

        if (!device.getOnDemand()) {
            attentiveUntil.put(device.getName(), forMs == 0 ? Long.MAX_VALUE : context.steadyUs() + forMs * 1000L);
        }
        if (forMs == 0 || forMs * 1000L > ROUND_US) {
            probed.remove(device.getName());
        }
        if (isNews) {
            context.wakeups().signal(device.getName());
        }
    }

    /** A new gateway knows nothing of earlier probes and meetings. */
    void sessionOpened(DeviceSpec device) {
        attentiveUntil.remove(device.getName());
        pings.forget(device.getName());
        searches.forget(device.getName());
        probed.remove(device.getName());
        context.log().afterCommit(() -> context.wakeups().signal(device.getName()));
    }

    /** Silence goes with the hardware. A mere doubt is dropped. */
    void rename(Map<String, String> renames) {
        Map<String, Long> before = new HashMap<>(silentSince);
        silentSince.keySet().removeAll(renames.keySet());
        renames.forEach((from, to) -> {
            silentSince.compute(to, (same, another) -> before.get(from));
            unanswered.forget(from);
            unanswered.forget(to);
            pings.forget(from);
            pings.forget(to);
            answered.remove(from);
            answered.remove(to);
            askedToJoin.remove(from);
            askedToJoin.remove(to);
        });
    }

    Map<String, Long> silentSince() {
        return silentSince;
    }

    /** Why the device could not vote now, or null. */
    @Nullable
    String absence(DeviceSpec device) {
        if (cells.halted().containsKey(device.getCell())) {
            return "its cell " + device.getCell() + " is halted";
        }
        if (cells.isAhead(device.getName())) {
            return "it knows of transactions that the log lacks";
        }
        if (!cells.isServed(device.getCell())) {
            return "no gateway serves its cell " + device.getCell();
        }
        DeviceState state = context.state().device(device.getName());
        if (state.incarnation() == 0) {
            return "the device has never joined";
        }
        if (state.mustJoin()) {
            return "the device has yet to join again";
        }
        if (asksToJoin(device.getName())) {
            // A branch that asked for its vote would keep its catch-up from the bag.
            return "the device has lost its memory, and has yet to catch up";
        }
        return silentSince.containsKey(device.getName()) || unanswered.isInDoubt(device.getName())
                ? "the device does not answer"
                : null;
    }

    void probe(DeviceSpec device, Urgency urgency) {
        Long lastUs = probed.get(device.getName());
        boolean joined = context.state().device(device.getName()).incarnation() > 0;
        if (joined && (lastUs == null || context.steadyUs() - lastUs >= PROBE_EVERY_US)) {
            probed.put(device.getName(), context.steadyUs());
            orders.probe(device, urgency);
            if (!device.getOnDemand() && cells.reaches(device) && searches.probedInVain(device, context.steadyUs())) {
                silent(device);
            }
        }
    }

    private static Progress.Builder unready(Branch branch, DeviceSpec device, String why) {
        return branch.stop(Progress.Status.UNREADY, Reason.UNREACHABLE, device.getName(), why).toBuilder();
    }
}
