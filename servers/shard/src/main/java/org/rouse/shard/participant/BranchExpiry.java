package org.rouse.shard.participant;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.TxnId;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.cells.Cells;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.leading.ShardSender;
import org.rouse.shard.proto.Conclusion;
import org.rouse.shard.proto.PeerMessage;
import org.rouse.shard.proto.Progress;
import org.rouse.shard.state.Ops;
import org.rouse.tuples.Tuple;

/** Stops the branches that time, a new version of the site or a built-in bag has overtaken. */
public final class BranchExpiry {
    static final long INQUIRE_AFTER_US = 200_000;
    private static final long CROWDED_OUT_AFTER_US = 800_000;
    private static final long ABANDON_AFTER_US = 1_500_000;
    private static final long LONG_IN_DOUBT_US = 10_000_000;

    /** A transaction whose outcome only its home can tell. */
    public record InDoubt(TxnId txn, long sinceUs) {}

    private final LeaderContext context;
    private final ShardSender peers;
    private final Cells cells;
    private final BagClaims claims;
    private final SharedVotes sharing;
    private final Collection<Branch> branches;
    private final BiConsumer<Branch, Progress> stop;

    BranchExpiry(
            LeaderContext context,
            ShardSender peers,
            Cells cells,
            BagClaims claims,
            SharedVotes sharing,
            Collection<Branch> branches,
            BiConsumer<Branch, Progress> stop) {
        this.context = context;
        this.peers = peers;
        this.cells = cells;
        this.claims = claims;
        this.sharing = sharing;
        this.branches = branches;
        this.stop = stop;
    }

    void tick() {
        long nowUs = context.steadyUs();
        for (Branch branch : List.copyOf(branches)) {
            for (BagClaim claim : branch.claims.values()) {
                if (claim.device != null && claim.awaitsVote() && !cells.isServed(claim.device.getCell())) {
                    stop.accept(
                            branch,
                            branch.stop(
                                    Progress.Status.LOST, Reason.UNREACHABLE, claim.bag, "no gateway serves its cell"));
                } else if (branch.end == null
                        && claim.part != null
                        && claim.awaitsVote()
                        && nowUs - CROWDED_OUT_AFTER_US >= Math.max(claim.part.askedUs, claim.madeRoomUs)) {
                    claim.madeRoomUs = nowUs;
                    makeRoomFor(claim);
                }
            }
            if (!branch.txn.getHome().equals(context.building()) && nowUs - branch.heardUs >= INQUIRE_AFTER_US) {
                peers.sendAgain(
                        branch.txn.getHome(),
                        PeerMessage.newBuilder()
                                .setInquiry(Conclusion.newBuilder()
                                        .setTxn(branch.txn)
                                        .setRound(branch.round)
                                        .setToken(branch.token)));
                if (nowUs - branch.heardUs >= ABANDON_AFTER_US + 2 * peers.answerUs(branch.txn.getHome())) {
                    stop.accept(branch, branch.lost("", "its home went quiet"));
                }
            }
        }
    }

    /** Ends the branches and kept locks on these bags, and admits no others until {@link #reopen}. A prepared branch stays. */
    public void vacate(Set<String> bags) {
        claims.closed = bags;
        for (String bag : bags) {
            List.copyOf(claims.parts(bag)).forEach(sharing::close);
            for (BagClaim claim : claims.allOn(bag)) {
                stop.accept(claim.branch, claim.branch.lost(bag, "the site is changing"));
            }
        }
    }

    public void reopen() {
        Set<String> bags = claims.closed;
        claims.closed = Set.of();
        bags.forEach(context.wakeups()::signal);
    }

    /** The bags of the promised branches whose homes have long been quiet, each with the transaction that holds it. */
    public Map<String, InDoubt> inDoubt() {
        Map<String, InDoubt> held = new LinkedHashMap<>();
        for (Branch branch : branches) {
            if (isInDoubt(branch, LONG_IN_DOUBT_US)) {
                branch.claims.keySet().forEach(bag -> held.putIfAbsent(bag, new InDoubt(branch.txn, branch.heardUs)));
            }
        }
        return held;
    }

    /** The promised transactions whose homes have been quiet for this long. */
    public Set<TxnId> inDoubtFor(long quietUs) {
        return branches.stream()
                .filter(branch -> isInDoubt(branch, quietUs))
                .map(branch -> branch.txn)
                .collect(Collectors.toSet());
    }

    private boolean isInDoubt(Branch branch, long quietUs) {
        return branch.state.isPrepared() && branch.end != null && context.steadyUs() - branch.heardUs >= quietUs;
    }

    /** The transactions that hold any of these bags. */
    public Set<TxnId> holders(Set<String> bags) {
        return bags.stream()
                .flatMap(bag -> claims.allOn(bag).stream())
                .map(claim -> claim.branch.txn)
                .collect(Collectors.toSet());
    }

    /** Stops the branches that hold a bag which the new version of the site has changed or dropped. */
    public void followPlan() {
        sharing.followPlan();
        for (Branch branch : List.copyOf(branches)) {
            for (BagClaim claim : branch.claims.values()) {
                if (!context.plan().owns(claim.bag)
                        || !Objects.equals(
                                claim.device, context.plan().devices().get(claim.bag))) {
                    stop.accept(branch, branch.lost(claim.bag, "the site changed"));
                }
            }
        }
    }

    /** The clock or the bag {@code health} is about to show this, in place of the tuple with the same first field. */
    public void builtInShows(String bag, Tuple tuple) {
        for (BagClaim claim : List.copyOf(claims.on(bag))) {
            for (Effect effect : claim.effects) {
                if (effect instanceof Effect.Absent absent
                        ? absent.pattern().fits(tuple)
                        : Ops.entry(effect).tuple().get(0).equals(tuple.get(0))) {
                    stop.accept(claim.branch, claim.branch.lost(bag, "what it shows has changed"));
                }
            }
        }
    }

    /** Later parts of a chain that overtook this one may have left the device no room for it, and they wait for it. */
    private void makeRoomFor(BagClaim claim) {
        List<BagClaim> later = claims.on(claim.bag).stream()
                .filter(other -> other.number() > claim.number() && other.branch.predecessors.contains(claim.branch))
                .toList();
        if (!claim.hasVoted() && later.stream().anyMatch(BagClaim::hasVoted)) {
            claim.crowdedOut = true;
            later.forEach(other ->
                    stop.accept(other.branch, other.branch.lost(claim.bag, "it gave way to an older transaction")));
        }
    }
}
