package org.rouse.shard.participant;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.Urgency;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.cells.Cells;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.leading.Rank;
import org.rouse.shard.proto.Progress;
import org.rouse.shard.state.LeftOut;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;

/** Each kind of {@link Suspect}, and which of them a failed branch points to. */
final class Suspects {
    /** A leader whose messages wait so long is short of processor time. */
    private static final long LATE_US = 150_000;

    /** A round waits for the log two or three times, and a sensor's vote lasts two seconds. */
    private static final long SLOW_LOG_US = 400_000;

    /** A log this slow draws rounds out, and is mended once it is three times as quick. */
    private static final long DRAWS_OUT_US = 100_000;

    private static final long RIVAL_CALM_US = 500_000;

    private final LeaderContext context;
    private final Cells cells;
    private final Reachability reach;

    Suspects(LeaderContext context, Cells cells, Reachability reach) {
        this.context = context;
        this.cells = cells;
        this.reach = reach;
    }

    /** Machines come first, since they cost no battery to probe. {@code earlier} are those of the rule's failure before. */
    List<Suspect> of(Branch branch, List<Suspect> earlier) {
        List<Suspect> all = new ArrayList<>();
        long slowUs = logUs() < DRAWS_OUT_US ? SLOW_LOG_US : Math.min(SLOW_LOG_US, logUs() / 3);
        all.add(new Load("the log is slow", () -> logTakes(slowUs), any -> false));
        all.add(new Load(
                "the shard of " + context.building() + " is short of processor time",
                () -> context.intake().isLimited() || context.leaderLag().worstUs() - 2 * logUs() >= LATE_US,
                Suspects::canWaitForRoom));
        List<String> involved = branch.claims.values().stream()
                .map(claim -> claim.device)
                .filter(Objects::nonNull)
                .map(DeviceSpec::getCell)
                .distinct()
                .toList();
        for (String cell : involved) {
            all.add(new Gateway(cell));
            all.add(new Load("the gateway of " + cell + " is slow", () -> cells.wasSlowLately(cell), any -> false));
            all.add(new Load(
                    "the gateway of " + cell + " is short of processor time",
                    () -> cells.strain(cell) > 0,
                    Suspects::canWaitForRoom));
        }
        Suspect named = named(branch, earlier);
        if (named instanceof Device late) {
            all.add(new Crowding(List.of(late.device.getCell()), branch, Suspects::canWaitForRoom));
        } else if (named instanceof Restless && !isWide(branch)) {
            all.add(new Crowding(involved, branch, any -> false));
        }
        if (named != null) {
            all.add(named);
        }
        return all;
    }

    /** A log with nothing to commit would go on seeming slow, so it is timed afresh. */
    private boolean logTakes(long us) {
        boolean isSlow = logUs() >= us;
        if (isSlow && !context.log().wasTimedLately()) {
            context.log().afterBarrier(() -> {});
            context.log().hurry();
        }
        return isSlow;
    }

    private long logUs() {
        return context.log().commitUs().orElse(0);
    }

    private static boolean isWide(Branch branch) {
        return branch.request.getWidth() >= WideRounds.FEWEST_DEVICES;
    }

    private static boolean canWaitForRoom(Branch branch) {
        return !branch.spender().urgent();
    }

    private @Nullable Suspect named(Branch branch, List<Suspect> earlier) {
        if (branch.gaveWayIn != null) {
            return new Rival(branch.gaveWayIn, branch);
        }
        Progress end = branch.end;
        for (BagClaim claim : branch.claims.values()) {
            boolean withdrew =
                    end != null && end.getReason() == Reason.NOK && end.getBag().equals(claim.bag);
            if (withdrew && claim.part != null && claim.part.foundNoFit && unwantedEventsLastUs(claim) > 0) {
                return earlier.stream()
                        .filter(known -> known instanceof Leftovers && known.bag.equals(claim.bag))
                        .findAny()
                        .orElseGet(() -> new Leftovers(claim));
            }
            if (claim.senses && (withdrew || claim.wasOutrun())) {
                return new Restless(claim);
            }
        }
        for (BagClaim claim : branch.claims.values()) {
            if (claim.part != null && claim.awaitsVote()) {
                return new Device(claim.part, WideRounds.whyLate(branch) != null);
            }
        }
        return null;
    }

    private static long unwantedEventsLastUs(BagClaim claim) {
        DeviceSpec device = Objects.requireNonNull(claim.device);
        return claim.effects.stream()
                .filter(Effect.Absent.class::isInstance)
                .map(effect -> device.getPoints(DeviceLines.point(device, effect)))
                .filter(point -> point.getRole() == PointSpec.Role.EVENT)
                .mapToLong(point -> 1000L * point.getExpiresMs())
                .max()
                .orElse(0);
    }

    /** A measure of load that the leader has at hand. */
    private class Load extends Suspect {
        private final BooleanSupplier isHigh;
        private final Predicate<Branch> stops;

        Load(String why, BooleanSupplier isHigh, Predicate<Branch> stops) {
            super(Reason.BUDGET, "", why);
            this.isHigh = isHigh;
            this.stops = stops;
            signUs = isHigh.getAsBoolean() ? context.steadyUs() : signUs;
        }

        @Override
        long probe(Branch branch) {
            signUs = isHigh.getAsBoolean() ? context.steadyUs() : signUs;
            return signUs;
        }

        @Override
        boolean stops(Branch branch) {
            return stops.test(branch);
        }
    }

    /** Cells that are too busy for votes. A wide round makes them so by itself. */
    private final class Crowding extends Load {
        private final boolean isOwn;

        Crowding(List<String> crowded, Branch branch, Predicate<Branch> stops) {
            super("the cell is too busy for votes", () -> crowded.stream().anyMatch(cells::isCrowded), stops);
            isOwn = isWide(branch);
        }

        @Override
        boolean isAMachine() {
            return !isOwn;
        }
    }

    /** A gateway's heartbeats pass through its loop, so a gap in them shows that it stood still. */
    private final class Gateway extends Suspect {
        private final String cell;

        Gateway(String cell) {
            super(Reason.UNREACHABLE, "", "the gateway of " + cell + " has been down or standing still");
            this.cell = cell;
        }

        @Override
        long probe(Branch branch) {
            signUs = cells.isServed(cell) ? Math.max(signUs, cells.stalledUs(cell)) : context.steadyUs();
            return signUs;
        }
    }

    /** A device whose vote did not come. */
    private final class Device extends Suspect {
        private final DeviceSpec device;
        private final long failedUs = context.steadyUs();
        private final boolean ifAble;
        private boolean doubted;

        /** Suspects the part's device. In a round that is too wide for its cell, a vote is late because of the others. */
        Device(NumberedPart part, boolean tooWide) {
            super(Reason.UNREACHABLE, part.device.getName(), "the device does not answer in time");
            device = part.device;
            ifAble = part.effects.stream().allMatch(Effect::ifAble);
            doubted = !tooWide && failedUs - part.askedUs >= Pings.PROMPT_US;
        }

        @Override
        boolean isJudgedByTime() {
            return doubted;
        }

        @Override
        long probe(Branch branch) {
            // An edit may have given the name to another unit, or to none.
            DeviceSpec present = context.plan().devices().get(bag);
            if (ifAble
                    ? LeftOut.absence(context.state(), bag) != null
                    : context.state().serviceMarks().leavesOut(bag)) {
                signUs = failedUs;
                doubted = false;
            } else if (present != null && reach.seekIfAbsent(present, branch.urgency)) {
                signUs = context.steadyUs();
                doubted = false;
            } else if (present != null && doubted) {
                // On a busy channel a ping would time the queue, and not the path.
                doubted = !cells.isCrowded(present.getCell())
                        && !reach.answersPromptly(present, branch.urgency, failedUs);
                signUs = doubted ? context.steadyUs() : Math.max(signUs, failedUs);
            }
            return signUs;
        }
    }

    /**
     * The more urgent users of a bag. The rule's next round has its age and rests on nobody, so it need not wait for those that age
     * beats: all but {@code safety} in a store bag. A device's newer reading goes by urgency alone.
     */
    private final class Rival extends Suspect {
        private final int level;
        private final Rank rank;

        Rival(String bag, Branch loser) {
            super(Reason.BUDGET, bag, "it keeps having to give way here");
            level = DeviceLines.level(loser.urgency);
            rank = loser.rank;
            signUs = context.steadyUs();
        }

        /** A round may fit between rivals that come no more often. */
        @Override
        long firstCalmUs() {
            return RIVAL_CALM_US;
        }

        @Override
        void used(Branch other) {
            boolean beatsAge =
                    other.urgency == Urgency.SAFETY || context.plan().devices().containsKey(bag);
            if (DeviceLines.level(other.urgency) > level
                    && other.wantsVotes()
                    && (beatsAge || other.rank.isBefore(rank))) {
                signUs = context.steadyUs();
            }
        }
    }

    /** A sensor whose reading moves in and out of what was wanted, or moves at all if that was the very value. */
    private final class Restless extends Suspect {
        private final List<Effect> wanted;
        private final boolean pins;
        private @Nullable Tuple last;
        private boolean lastFits = true;
        private boolean comesInBatches;

        Restless(BagClaim claim) {
            super(Reason.NOK, claim.bag, "its reading changes faster than devices vote");
            wanted = List.copyOf(claim.effects);
            pins = claim.pins();
            signUs = context.steadyUs();
        }

        @Override
        boolean isJudgedByTime() {
            return true;
        }

        /** A sensor that saves on its reports is silent for seconds, however restless it is. */
        @Override
        long firstCalmUs() {
            return comesInBatches ? LONGEST_CALM_US : super.firstCalmUs();
        }

        @Override
        void read(Entry reading) {
            boolean fits = !VoteCounter.isBrokenBy(wanted, reading, true);
            boolean concerns = !fits
                    || wanted.stream()
                            .anyMatch(
                                    effect -> effect instanceof Effect.Read read && BagClaim.isOfPoint(read, reading));
            if (concerns && !reading.tuple().equals(last)) {
                if (pins || !fits || !lastFits) {
                    comesInBatches |= last != null && signUs == context.steadyUs();
                    signUs = context.steadyUs();
                }
                last = reading.tuple();
                lastFits = fits;
            }
        }
    }

    /** Events that a shard has expired after a power cut of both, and that their device goes on timing. */
    private final class Leftovers extends Suspect {
        private final long endUs;

        Leftovers(BagClaim claim) {
            super(Reason.NOK, claim.bag, "the device still has events from before a power cut");
            endUs = context.steadyUs() + unwantedEventsLastUs(claim);
        }

        @Override
        long probe(Branch branch) {
            return Math.min(endUs, context.steadyUs());
        }
    }
}
