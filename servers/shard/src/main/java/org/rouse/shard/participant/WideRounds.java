package org.rouse.shard.participant;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.VotingTime;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.Urgency;
import org.rouse.rules.Limits;
import org.rouse.shard.cells.Cells;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Progress;

/**
 * Turns away a round whose votes the radio cannot carry in time, before any device is woken. One that is only unlikely
 * to manage is tried. If it then runs out of time, its like are turned away for a while. A read that seemed to fit, and whose
 * sensors all answered without their votes ever being fresh together, is put down to its cell too.
 */
public final class WideRounds {
    public static final int FEWEST_DEVICES = VotingTime.FEWEST_TO_FILL;

    /** Fewer sensors that are asked again in vain may have failed since they voted. */
    private static final int FEWEST_STALE = 3;

    /** The first failure of a round that nearly fits may be bad luck. */
    private static final long BRIEF_REFUSAL_US = 8_000_000;

    /** After its first failure, {@code safety} waits only for that round's last locks to end. A round among them fails too. */
    private static final long SAFETYS_REFUSAL_US = 12_000_000;

    private static final long REFUSAL_US = 30_000_000;
    private static final long LONG_REFUSAL_US = 120_000_000;

    /** A rule is tried again, and runs out of time again, within this long of a refusal's end. */
    private static final long IN_A_ROW_US = 15_000_000;

    /** Another shard's word that the deadline has passed may come a little early by this shard's clock. */
    private static final long OUT_OF_TIME_US = 100_000;

    private final LeaderContext context;
    private final Cells cells;
    private final Map<String, Failure> failures = new HashMap<>();
    private final Map<String, Refusal> refusals = new HashMap<>();

    /** A branch's votes in one cell, which are unlikely to come in the time that it has. */
    record Doubt(String cell, String why, long likelyUs, long leftUs, boolean blamesCell, boolean nearlyFits) {}

    private record Refusal(String why, long atUs) {}

    private record Failure(Doubt doubt, long refusesUntilUs) {}

    WideRounds(LeaderContext context, Cells cells) {
        this.context = context;
        this.cells = cells;
    }

    /** Why a branch that is bound must not ask its devices, or null if it may. */
    @Nullable
    Progress objection(Branch branch) {
        if (branch.claims.size() < FEWEST_DEVICES
                || branch.claims.values().stream().allMatch(claim -> claim.sealed || !claim.needsAVote())) {
            return null;
        }
        Map<String, VotingTime> times = new LinkedHashMap<>();
        Map<String, String> firstDevices = new HashMap<>();
        for (BagClaim claim : branch.claims.values()) {
            if (claim.device != null && claim.needsAVote() && !claim.sealed) {
                times.computeIfAbsent(claim.device.getCell(), VotingTime::new)
                        .add(cells.path(claim.device), claim.senses);
                firstDevices.putIfAbsent(claim.device.getCell(), claim.bag);
            }
        }
        for (Map.Entry<String, VotingTime> cell : times.entrySet()) {
            if (cell.getValue().sensors()
                    >= (branch.widestRead == null ? FEWEST_DEVICES : branch.widestRead.sensors())) {
                branch.widestRead = cell.getValue();
            }
            String why = whyNot(branch, cell.getKey(), cell.getValue());
            if (why != null) {
                if (blamesCell(cell.getValue())) {
                    refusals.put(cell.getKey(), new Refusal(why, context.steadyUs()));
                }
                return branch.failed(Reason.DEADLINE, requireNonNull(firstDevices.get(cell.getKey())), why);
            }
        }
        return null;
    }

    void aborted(Branch branch) {
        long nowUs = context.steadyUs();
        if (branch.state.isAtGoal() || nowUs < branch.requestedUs + branch.request.getLeftUs() - OUT_OF_TIME_US) {
            return;
        }
        Doubt doubt = branch.doubt;
        VotingTime stale = staleRead(branch);
        if (doubt != null) {
            failures.put(doubt.cell, new Failure(doubt, nowUs + refusalUs(branch, doubt, stale != null)));
        }
        if (doubt != null && doubt.blamesCell) {
            refusals.put(doubt.cell, new Refusal(doubt.why, nowUs));
        } else if (stale != null) {
            refusals.put(stale.cell(), new Refusal(stale.whyStale(), nowUs));
        }
    }

    /** {@code allAnswered} shows that no fault was the cause, so there is none whose end the refusal could outlast. */
    private long refusalUs(Branch branch, Doubt doubt, boolean allAnswered) {
        Failure last = failures.get(doubt.cell);
        if (last == null || context.steadyUs() >= last.refusesUntilUs + IN_A_ROW_US) {
            long unlikelyUs = branch.urgency == Urgency.SAFETY ? SAFETYS_REFUSAL_US : REFUSAL_US;
            return doubt.nearlyFits ? BRIEF_REFUSAL_US : unlikelyUs;
        }
        return allAnswered && !doubt.nearlyFits ? LONG_REFUSAL_US : REFUSAL_US;
    }

    /** Why a branch lacks votes, and what to do, if that is for its width and no device's fault; or null. */
    static @Nullable String whyLate(Branch branch) {
        if (branch.doubt != null) {
            return branch.doubt.why;
        }
        VotingTime stale = staleRead(branch);
        return stale == null ? null : stale.whyStale();
    }

    private static @Nullable VotingTime staleRead(Branch branch) {
        boolean isStale = branch.widestRead != null
                && branch.hasHeardAllDevices()
                && branch.claims.values().stream().filter(BagClaim::awaitsVote).count() >= FEWEST_STALE;
        return isStale ? branch.widestRead : null;
    }

    /** Why a round has been too wide for this cell since then, and what to do; or null. */
    public @Nullable String whyTooWide(String cell, long sinceUs) {
        Refusal last = refusals.get(cell);
        return last != null && last.atUs > sinceUs ? last.why : null;
    }

    /** Votes that would fit the usual deadline only show that their own was short. */
    private static boolean blamesCell(VotingTime time) {
        return time.whyUnlikely(Limits.DEADLINE.toNanos() / 1000) != null;
    }

    private @Nullable String whyNot(Branch branch, String cell, VotingTime time) {
        long leftUs = branch.request.getLeftUs();
        String impossible = time.whyImpossible(leftUs);
        String unlikely = time.whyUnlikely(leftUs);
        if (impossible != null || unlikely == null) {
            return impossible;
        }
        branch.doubt = new Doubt(cell, unlikely, time.likelyUs(), leftUs, blamesCell(time), time.nearlyFits(leftUs));
        Failure last = failures.get(cell);
        boolean failedBefore = last != null
                && context.steadyUs() < last.refusesUntilUs
                && time.likelyUs() >= last.doubt.likelyUs
                && leftUs <= last.doubt.leftUs + OUT_OF_TIME_US;
        return failedBefore ? unlikely : null;
    }
}
