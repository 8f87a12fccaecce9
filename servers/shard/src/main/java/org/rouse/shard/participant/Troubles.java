package org.rouse.shard.participant;

import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.TxnId;
import org.rouse.messages.proto.Urgency;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.cells.Cells;
import org.rouse.shard.leading.Tenure;
import org.rouse.shard.proto.Progress;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;

/**
 * What each rule's rounds last failed of, where this shard can see when that ends: a rival, a restless reading, or a device that
 * did not vote. A rule that has wasted enough on one of them waits for its end with no device woken, and is tried as soon as it
 * has ended. Its failures so far are then not held against it. Clients that name the same bags count as one rule.
 *
 * <p>The trouble may be at a late step, or in one shard while another's devices pay. Rounds that run that risk are hasty, and are not
 * held against their rule either. Once a device has had enough of them, its shard asks the home for wary ones.
 */
final class Troubles {
    /** In days of a device's allowance. So much may be wasted at once on tries that are likely to fail, and in each hour. */
    private static final double WASTE = 0.04;

    private static final double US_TO_DRAIN_A_DAY = 3_600e6 / WASTE;
    private static final int KEEPS_FAILING = 3;

    /** A trouble that only eases is worth new tries until they have wasted this much. */
    private static final double WASTE_ON_EASING = 2 * WASTE;

    /** The trouble is over after this long without a sign of it. That doubles each time that it proves wrong. */
    private static final long FIRST_CALM_US = 2_000_000;

    private static final long LONGEST_CALM_US = 7_000_000;

    /** An attempt that has waited for the calm until it has less time left would spend a dear try on missing its deadline. */
    private static final long LEAST_TIME_FOR_A_TRY_US = 1_000_000;

    private static final long QUIET_US = 60_000_000;
    private static final long FORGOTTEN_AFTER_US = 7_200_000_000L;
    private static final int MOST_CAUSES = 16_384;

    private final Tenure tenure;
    private final Cells cells;

    /** The least recently failed first. */
    private final Map<Integer, Trouble> byCause = new LinkedHashMap<>();

    private final Map<String, List<Trouble>> byBag = new HashMap<>();

    /** Books a branch's end in its devices' rations. */
    interface Charge {
        /** Gives the most that one of them has wasted. A failure that this class bounds does not count against its rule there. */
        double book(boolean counts);
    }

    private enum Kind {
        RIVAL,
        READING,
        /** {@link Reach} waits for a device that is silent, so this waits only for its cell to have room. */
        RADIO,
        /** After a power cut of both, a shard expires the events that their device goes on timing, and cannot vouch against. */
        LEFTOVERS,
        /** The trouble is another shard's, which waits for its end before a wary round wakes anybody here. */
        ELSEWHERE
    }

    /** {@code effects} are what a restless sensor was to vouch for. */
    private record Blame(Kind kind, String bag, List<Effect> effects, boolean pins) {
        Blame(Kind kind, String bag) {
            this(kind, bag, List.of(), false);
        }
    }

    /** The failures of one rule since its last commit. */
    private static final class Trouble {
        final Easing easing;
        /** The first failure of another kind does not show that it was wrong to try. */
        final Set<Kind> kinds = EnumSet.noneOf(Kind.class);

        Blame blame;
        Urgency urgency = Urgency.NORMAL;
        int failures;
        double waste;
        long failedUs;
        long wantedUs;
        long seenUs;
        long calmUs = FIRST_CALM_US;

        /** Whether others too have wasted much on its devices. */
        boolean amongOthers;

        /** Whether its latest round was wary. */
        boolean wary;

        /** The devices that its last failed round woke here, and how many it had in all. */
        List<String> woken = List.of();

        int width;

        /** The transaction of its last failed round, unless it was wrong to try that. */
        @Nullable
        TxnId excused;

        int lastRound;

        @Nullable
        Tuple reading;

        boolean readingFits = true;

        /** When the events that it was first refused for will have expired at the device too. */
        long leftoversEndUs = Long.MIN_VALUE;

        Trouble(Blame blame, long nowUs) {
            this.blame = blame;
            easing = new Easing(nowUs);
        }

        void seen(long nowUs) {
            seenUs = nowUs;
            easing.sign(nowUs);
            if (isDear(nowUs) && easing.hasEased() && wasteAt(nowUs) < WASTE_ON_EASING) {
                failures = 0;
            }
        }

        /** A commit by {@code else} does not show that the rule's other devices would no longer be woken in vain. */
        boolean isEndedBy(Branch commit) {
            return commit.request.getWidth() >= width && commit.claims.keySet().containsAll(woken);
        }

        double wasteAt(long nowUs) {
            return Math.max(0, waste - (nowUs - failedUs) / US_TO_DRAIN_A_DAY);
        }

        boolean isDear(long nowUs) {
            return failures >= KEEPS_FAILING && (wary || wasteAt(nowUs) > (amongOthers ? 0 : WASTE));
        }
    }

    Troubles(Tenure tenure, Cells cells) {
        this.tenure = tenure;
        this.cells = cells;
    }

    /** Why a branch that is about to bind lines, with these devices among them, must wait or begin again; or null. */
    @Nullable
    Progress objection(Branch branch, Collection<DeviceSpec> devices) {
        for (DeviceSpec device : branch.request.getHasty() ? devices : List.<DeviceSpec>of()) {
            if (!tenure.rations().affordsHaste(device, branch.spender())) {
                return branch
                        .stop(Progress.Status.UNREADY, Reason.BUDGET, device.getName(), "it has been woken in vain")
                        .toBuilder()
                        .setAsksForCare(true)
                        .build();
            }
        }
        return devices.isEmpty() && !branch.request.getWary() ? null : lasting(branch);
    }

    private @Nullable Progress lasting(Branch branch) {
        Trouble trouble = byCause.get(branch.request.getCause());
        if (trouble == null || branch.request.getFollowUp()) {
            return null;
        }
        long nowUs = tenure.steadyUs();
        boolean urgent = branch.spender().urgent();
        if (urgent && nowUs - trouble.wantedUs >= QUIET_US) {
            forget(branch.request.getCause());
            return null;
        }
        trouble.wantedUs = nowUs;
        trouble.wary = branch.request.getWary();
        if (!trouble.isDear(nowUs)) {
            return null;
        }
        String bag = trouble.blame.bag;
        boolean tooLate = branch.round > 1 && branch.timeUs < LEAST_TIME_FOR_A_TRY_US;
        boolean calm = nowUs - trouble.seenUs >= trouble.calmUs && !tooLate;
        return switch (trouble.blame.kind) {
            case RIVAL -> calm ? null : held(branch, Reason.BUDGET, bag, "it keeps having to give way here");
            case READING -> calm ? null : held(branch, Reason.NOK, bag, "its reading changes faster than devices vote");
            case RADIO ->
                urgent || !isCrowded(bag) ? null : held(branch, Reason.BUDGET, bag, "the cell is too busy for votes");
            case ELSEWHERE -> null;
            case LEFTOVERS ->
                nowUs >= trouble.leftoversEndUs
                        ? null
                        : held(branch, Reason.NOK, bag, "the device still has events from before a power cut");
        };
    }

    /** A branch is about to let its devices go. */
    void ending(Branch branch, boolean commit, Charge charge) {
        if (!byBag.isEmpty()) {
            branch.claims.keySet().forEach(bag -> rivalled(bag, branch));
        }
        int cause = branch.request.getCause();
        Trouble before = commit && !byCause.isEmpty() ? byCause.get(cause) : null;
        if (before != null && before.isEndedBy(branch)) {
            forget(cause);
        }
        Blame blame = commit ? null : blame(branch);
        boolean counts = !branch.request.getHasty() && !isExcusedElsewhere(branch);
        if (blame == null) {
            charge.book(counts);
            return;
        }
        long nowUs = tenure.steadyUs();
        Trouble known = forget(cause);
        Trouble trouble = known != null ? known : begin(branch, blame);
        trouble.wary = branch.request.getWary();
        boolean wasDear = trouble.isDear(nowUs);
        boolean isNewKind = trouble.kinds.add(blame.kind);
        trouble.easing.failed();
        if (blame.kind == Kind.LEFTOVERS && (known == null || isNewKind)) {
            trouble.leftoversEndUs = nowUs + longestExpiryUs(blame.bag);
        }
        trouble.calmUs = wasDear ? Math.min(2 * trouble.calmUs, LONGEST_CALM_US) : trouble.calmUs;
        trouble.blame = blame;
        trouble.urgency = branch.urgency;
        trouble.woken = branch.claims.values().stream()
                .filter(BagClaim::wasAsked)
                .map(claim -> claim.bag)
                .toList();
        trouble.width = branch.request.getWidth();
        trouble.failures++;
        boolean wrongToTry = wasDear && !isNewKind;
        trouble.excused = wrongToTry ? null : branch.txn;
        trouble.lastRound = branch.round;
        trouble.waste = trouble.wasteAt(nowUs) + charge.book(counts && wrongToTry);
        trouble.failedUs = nowUs;
        trouble.wantedUs = nowUs;
        trouble.seenUs = nowUs;
        trouble.amongOthers = branch.claims.values().stream()
                .anyMatch(claim -> claim.device != null && tenure.rations().isWastedOn(claim.device));
        makeRoom(nowUs);
        byCause.put(cause, trouble);
        byBag.computeIfAbsent(blame.bag, any -> new ArrayList<>(1)).add(trouble);
    }

    /** What {@link #ending} will make of a branch that is lost. Its home is told first. */
    boolean willExcuse(Branch branch) {
        Blame blame = blame(branch);
        if (blame == null) {
            return false;
        }
        Trouble known = byCause.get(branch.request.getCause());
        Trouble trouble = known != null ? known : begin(branch, blame);
        return !trouble.isDear(tenure.steadyUs()) || !trouble.kinds.contains(blame.kind);
    }

    /** Whether this round has just failed of a trouble here, and is not held against its rule. */
    boolean hasExcused(int cause, TxnId txn, int round) {
        Trouble trouble = byCause.get(cause);
        return trouble != null && txn.equals(trouble.excused) && trouble.lastRound == round;
    }

    /** A sensor is restless while its reading moves in and out of what was wanted, or moves at all if that was the very value. */
    void read(String device, Entry reading) {
        for (Trouble trouble : byBag.getOrDefault(device, List.of())) {
            Blame blame = trouble.blame;
            boolean fits = !Ballots.isBrokenBy(blame.effects, reading, true);
            boolean concerns = !fits
                    || blame.effects.stream()
                            .anyMatch(
                                    effect -> effect instanceof Effect.Read read && BagClaim.isOfPoint(read, reading));
            if (concerns && !reading.tuple().equals(trouble.reading)) {
                if (blame.pins || !fits || !trouble.readingFits) {
                    trouble.seen(tenure.steadyUs());
                }
                trouble.reading = reading.tuple();
                trouble.readingFits = fits;
            }
        }
    }

    /** Another shard knows nothing of what this one's devices can afford. */
    private boolean isExcusedElsewhere(Branch branch) {
        return branch.excused
                && branch.claims.values().stream()
                        .allMatch(claim ->
                                claim.device == null || tenure.rations().affordsExcuse(claim.device, branch.spender()));
    }

    /** What it wasted under earlier leaders counts, or each of them would allow it as much again. */
    private Trouble begin(Branch branch, Blame blame) {
        Trouble trouble = new Trouble(blame, tenure.steadyUs());
        trouble.failedUs = tenure.steadyUs();
        for (BagClaim claim : branch.claims.values()) {
            if (claim.device != null) {
                double wasted = tenure.rations().inheritedWaste(claim.device, branch.spender(), KEEPS_FAILING);
                trouble.waste = Math.max(trouble.waste, wasted);
            }
        }
        if (trouble.waste > 0) {
            trouble.failures = KEEPS_FAILING;
            trouble.kinds.add(blame.kind);
        }
        return trouble;
    }

    private long longestExpiryUs(String bag) {
        DeviceSpec device = tenure.plan().devices().get(bag);
        return device == null
                ? 0
                : 1000
                        * device.getPointsList().stream()
                                .mapToLong(PointSpec::getExpiresMs)
                                .max()
                                .orElse(0);
    }

    /** One of its own priority is a rival only while somebody has to give way. */
    private void rivalled(String bag, Branch branch) {
        for (Trouble trouble : byBag.getOrDefault(bag, List.of())) {
            if (trouble.blame.kind == Kind.RIVAL
                    && (bag.equals(branch.gaveWayIn)
                            || DeviceLines.level(branch.urgency) > DeviceLines.level(trouble.urgency))) {
                trouble.seen(tenure.steadyUs());
            }
        }
    }

    /** Null if its round woke nobody, or failed of something that no shard can watch. */
    private @Nullable Blame blame(Branch branch) {
        boolean wokeOthers = branch.gaveWayIn != null && branch.request.getWidth() > 0 && branch.wantsVotes();
        if (!wokeOthers && branch.claims.values().stream().noneMatch(BagClaim::wasAsked)) {
            return null;
        }
        if (branch.gaveWayIn != null) {
            return new Blame(Kind.RIVAL, branch.gaveWayIn);
        }
        Progress end = branch.end;
        for (BagClaim claim : branch.claims.values()) {
            boolean withdrew =
                    end != null && end.getReason() == Reason.NOK && end.getBag().equals(claim.bag);
            if (withdrew && claim.part != null && claim.part.foundNoFit && wantsNoEvent(claim)) {
                return new Blame(Kind.LEFTOVERS, claim.bag);
            }
            if (claim.senses && (withdrew || claim.wasOutrun())) {
                return new Blame(Kind.READING, claim.bag, List.copyOf(claim.effects), claim.pins());
            }
        }
        for (BagClaim claim : branch.claims.values()) {
            if (claim.awaitsVote()) {
                return new Blame(Kind.RADIO, claim.bag);
            }
        }
        return branch.failedAt.isEmpty() || tenure.plan().owns(branch.failedAt)
                ? null
                : new Blame(Kind.ELSEWHERE, branch.failedAt);
    }

    private static boolean wantsNoEvent(BagClaim claim) {
        DeviceSpec device = claim.device;
        return device != null
                && claim.effects.stream()
                        .filter(Effect.Absent.class::isInstance)
                        .anyMatch(effect -> device.getPoints(DeviceLines.point(device, effect))
                                        .getRole()
                                == PointSpec.Role.EVENT);
    }

    private boolean isCrowded(String bag) {
        DeviceSpec device = tenure.plan().devices().get(bag);
        return device != null && cells.isCrowded(device.getCell());
    }

    private static Progress held(Branch branch, Reason reason, String bag, String why) {
        return branch.stop(Progress.Status.UNREADY, reason, bag, why + ", so no device is woken until that ends");
    }

    private void makeRoom(long nowUs) {
        for (Iterator<Trouble> oldest = byCause.values().iterator(); oldest.hasNext(); oldest.remove()) {
            Trouble trouble = oldest.next();
            if (nowUs - trouble.failedUs < FORGOTTEN_AFTER_US && byCause.size() < MOST_CAUSES) {
                break;
            }
            unwatch(trouble);
        }
    }

    private @Nullable Trouble forget(int cause) {
        Trouble trouble = byCause.isEmpty() ? null : byCause.remove(cause);
        if (trouble != null) {
            unwatch(trouble);
        }
        return trouble;
    }

    private void unwatch(Trouble trouble) {
        byBag.computeIfPresent(
                trouble.blame.bag, (any, others) -> others.remove(trouble) && others.isEmpty() ? null : others);
    }
}
