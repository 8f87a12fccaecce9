package org.rouse.shard.participant;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.Urgency;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.battery.Spender;
import org.rouse.shard.cells.Cells;
import org.rouse.shard.leading.Tenure;
import org.rouse.shard.proto.Progress;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;

/**
 * What each rule's rounds last failed of, where this shard can see when that ends: a rival, a restless reading, or a device that
 * did not vote. A rule that has wasted enough on one of them waits for its end with no device woken, and is tried as soon as it
 * has ended. Its failures so far are then not held against it. Clients that name the same bags count as one rule.
 */
final class Troubles {
    /** In days of a device's allowance. So much may be wasted at once on tries that are likely to fail, and in each hour. */
    private static final double WASTE = 0.04;

    private static final double US_TO_DRAIN_A_DAY = 3_600e6 / WASTE;
    private static final int KEEPS_FAILING = 3;

    /** The trouble is over after this long without a sign of it. That doubles each time that it proves wrong. */
    private static final long FIRST_CALM_US = 2_000_000;

    private static final long LONGEST_CALM_US = 7_000_000;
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
        RADIO
    }

    /** {@code effects} are what a restless sensor was to vouch for. */
    private record Blame(Kind kind, String bag, List<Effect> effects, boolean pins) {
        Blame(Kind kind, String bag) {
            this(kind, bag, List.of(), false);
        }
    }

    /** The failures of one rule since its last commit. */
    private static final class Trouble {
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

        @Nullable
        Tuple reading;

        boolean readingFits = true;

        Trouble(Blame blame) {
            this.blame = blame;
        }

        double wasteAt(long nowUs) {
            return Math.max(0, waste - (nowUs - failedUs) / US_TO_DRAIN_A_DAY);
        }

        boolean isDear(long nowUs) {
            return failures >= KEEPS_FAILING && wasteAt(nowUs) > (amongOthers ? 0 : WASTE);
        }
    }

    Troubles(Tenure tenure, Cells cells) {
        this.tenure = tenure;
        this.cells = cells;
    }

    /** Why a branch that is about to bind devices must wait, or null. */
    @Nullable
    Progress objection(Branch branch) {
        Trouble trouble = byCause.get(branch.request.getCause());
        if (trouble == null || branch.request.getFollowUp()) {
            return null;
        }
        long nowUs = tenure.steadyUs();
        boolean urgent = Spender.of(branch.request).urgent();
        if (urgent && nowUs - trouble.wantedUs >= QUIET_US) {
            forget(branch.request.getCause());
            return null;
        }
        trouble.wantedUs = nowUs;
        if (!trouble.isDear(nowUs)) {
            return null;
        }
        String bag = trouble.blame.bag;
        boolean calm = nowUs - trouble.seenUs >= trouble.calmUs;
        return switch (trouble.blame.kind) {
            case RIVAL -> calm ? null : held(branch, Reason.BUDGET, bag, "it keeps having to give way here");
            case READING -> calm ? null : held(branch, Reason.NOK, bag, "its reading changes faster than devices vote");
            case RADIO ->
                urgent || !isCrowded(bag) ? null : held(branch, Reason.BUDGET, bag, "the cell is too busy for votes");
        };
    }

    /** A branch is about to let its devices go. */
    void ending(Branch branch, boolean commit, Charge charge) {
        if (!byBag.isEmpty()) {
            branch.claims.keySet().forEach(bag -> rivalled(bag, branch));
        }
        int cause = branch.request.getCause();
        if (commit) {
            forget(cause);
        }
        Blame blame = commit ? null : blame(branch);
        if (blame == null) {
            charge.book(true);
            return;
        }
        long nowUs = tenure.steadyUs();
        Trouble known = forget(cause);
        Trouble trouble = known != null ? known : new Trouble(blame);
        boolean wasDear = trouble.isDear(nowUs);
        trouble.calmUs = wasDear ? Math.min(2 * trouble.calmUs, LONGEST_CALM_US) : trouble.calmUs;
        trouble.blame = blame;
        trouble.urgency = branch.urgency;
        trouble.failures++;
        trouble.waste = trouble.wasteAt(nowUs) + charge.book(wasDear);
        trouble.failedUs = nowUs;
        trouble.wantedUs = nowUs;
        trouble.seenUs = nowUs;
        trouble.amongOthers = branch.claims.values().stream()
                .anyMatch(claim -> claim.device != null && tenure.rations().isWastedOn(claim.device));
        makeRoom(nowUs);
        byCause.put(cause, trouble);
        byBag.computeIfAbsent(blame.bag, any -> new ArrayList<>(1)).add(trouble);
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
                trouble.seenUs = blame.pins || !fits || !trouble.readingFits ? tenure.steadyUs() : trouble.seenUs;
                trouble.reading = reading.tuple();
                trouble.readingFits = fits;
            }
        }
    }

    /** One of its own priority is a rival only while somebody has to give way. */
    private void rivalled(String bag, Branch branch) {
        for (Trouble trouble : byBag.getOrDefault(bag, List.of())) {
            if (trouble.blame.kind == Kind.RIVAL
                    && (bag.equals(branch.gaveWayIn)
                            || DeviceLines.level(branch.urgency) > DeviceLines.level(trouble.urgency))) {
                trouble.seenUs = tenure.steadyUs();
            }
        }
    }

    /** Null if it woke nobody, or failed of something that this shard cannot watch. */
    private static @Nullable Blame blame(Branch branch) {
        if (branch.claims.values().stream().noneMatch(BagClaim::wasAsked)) {
            return null;
        }
        if (branch.gaveWayIn != null) {
            return new Blame(Kind.RIVAL, branch.gaveWayIn);
        }
        Progress end = branch.end;
        for (BagClaim claim : branch.claims.values()) {
            boolean withdrew =
                    end != null && end.getReason() == Reason.NOK && end.getBag().equals(claim.bag);
            if (claim.senses && (withdrew || (claim.part != null && claim.part.laterSample > 0))) {
                return new Blame(Kind.READING, claim.bag, List.copyOf(claim.effects), claim.pins());
            }
        }
        for (BagClaim claim : branch.claims.values()) {
            if (claim.awaitsVote()) {
                return new Blame(Kind.RADIO, claim.bag);
            }
        }
        return null;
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
