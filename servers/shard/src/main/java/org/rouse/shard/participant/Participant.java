package org.rouse.shard.participant;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.LockRow;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.TxnId;
import org.rouse.messages.proto.Urgency;
import org.rouse.rules.Line;
import org.rouse.shard.battery.Spender;
import org.rouse.shard.cells.Cells;
import org.rouse.shard.leading.ShardSender;
import org.rouse.shard.leading.Tenure;
import org.rouse.shard.proto.Advance;
import org.rouse.shard.proto.Conclusion;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.PeerMessage;
import org.rouse.shard.proto.Prepared;
import org.rouse.shard.proto.Progress;
import org.rouse.shard.proto.Resolved;
import org.rouse.shard.proto.Settled;
import org.rouse.shard.state.Ops;

/**
 * This shard's branches of transactions, its own and other shards' alike.
 *
 * <pre>
 * queued -> bound -> sealed, devices asked -> voted, clear of predecessors -> [prepared] -> committed
 *    \________\_______________\_______________________\__________________________________-> aborted
 * </pre>
 *
 * <p>Until it is prepared a branch lives in the leader alone and may be dropped at any time, because no home commits
 * without a prepared branch's token or, at the home itself, without checking that the branch is still here. A prepared
 * branch ends only on its home's word. Dropping a branch drops those that saw its effects.
 *
 * <p>A late copy of a first request makes a dropped branch again, with another token. Later requests name the token
 * that the home has heard, so they end such a branch and never build on it.
 */
public final class Participant {
    /** A part that has gone unanswered for so long has met an outage, and most likely never reached its device. */
    private static final long UNANSWERED_US = 1_000_000;

    private final Tenure tenure;
    private final ShardSender peers;
    private final BagClaims claims;
    private final DeviceOrders orders;
    private final Reach reach;
    private final Promises promises;
    private final Searches searches;
    private final ChainLimits chains = new ChainLimits();
    private final Admission admission;
    private final SharedVotes sharing;
    private final Canvasser canvasser;
    private final WideRounds wideRounds;
    private final Ballots ballots;
    private final Devices devices;
    private final Sweeps sweeps;
    private final Map<TxnId, Branch> branches = new LinkedHashMap<>();

    public Participant(Tenure tenure, ShardSender peers, Cells cells) {
        this.tenure = tenure;
        this.peers = peers;
        claims = new BagClaims(tenure);
        promises = new Promises(tenure);
        orders = new DeviceOrders(tenure, cells, claims);
        reach = new Reach(tenure, cells, orders);
        searches = new Searches(tenure, claims);
        wideRounds = new WideRounds(tenure, cells);
        admission = new Admission(
                tenure,
                claims,
                chains,
                new Binder(tenure, claims, reach, promises, searches),
                this::pursueGoal,
                this::stop);
        sharing = new SharedVotes(tenure, claims, orders);
        ballots = new Ballots(tenure, claims, orders, cells, sharing, new News());
        Offers offers = new Offers(tenure, claims, ballots);
        canvasser = new Canvasser(tenure, claims, orders, offers, sharing);
        devices = new Devices(
                tenure, claims, orders, reach, ballots, offers, new Nameplates(tenure, cells), this::reportSettled);
        sweeps = new Sweeps(tenure, peers, cells, claims, sharing, branches.values(), this::stop);
    }

    public Sweeps sweeps() {
        return sweeps;
    }

    public Devices devices() {
        return devices;
    }

    /** Takes up the promises of earlier leaders. Their votes can no longer be renewed, so only a commit already made stands. */
    public void inherit() {
        for (Prepared prepared : tenure.state().prepared()) {
            Branch branch = claims.inherit(prepared);
            for (Branch earlier : prepared.getAfterCount() == 0 ? List.<Branch>of() : branches.values()) {
                if (prepared.getAfterList().contains(earlier.token)) {
                    branch.predecessors.add(earlier);
                    earlier.successors.add(branch);
                }
            }
            branch.heardUs = tenure.steadyUs() - Sweeps.INQUIRE_AFTER_US;
            branches.put(branch.txn, branch);
            stop(branch, branch.lost("", "the leader of " + tenure.building() + " changed"));
        }
    }

    public void advance(Advance request, List<Line> lines) {
        Branch branch = branches.get(request.getTxn());
        if (branch != null && branch.round > request.getRound()) {
            return;
        }
        if (branch == null || branch.round < request.getRound()) {
            if (branch != null) {
                abort(branch);
            }
            branch = new Branch(
                    request.getTxn(), request.getRound(), tenure.uniqueId(), request.getRankUs(), request.getUrgency());
            if (request.getRequest() > 1) {
                tell(branch.lost("", "the leader of " + tenure.building() + " has let it go"));
                return;
            }
            if (tenure.halted() != null
                    || (isForeign(branch.txn)
                            && !(tenure.log().hasRoom() && tenure.gate().admits(branch.urgency)))) {
                tell(branch.stop(
                        Progress.Status.UNREADY,
                        Reason.UNREACHABLE,
                        "",
                        "the shard of " + tenure.building() + " is halted or too busy"));
                return;
            }
            branches.put(branch.txn, branch);
        }
        branch.heardUs = tenure.steadyUs();
        if (branch.end != null) {
            tell(branch.end);
        } else if (request.getRequest() > 1 && request.getToken() != branch.token) {
            stop(branch, branch.lost("", "the leader of " + tenure.building() + " has let it go"));
        } else if (request.getRequest() > branch.request.getRequest()) {
            if (!branch.unbound.isEmpty()) {
                throw new IllegalStateException(
                        Protos.text(branch.txn) + " was asked to go on before its lines were bound");
            }
            branch.request = request;
            branch.requestedUs = tenure.steadyUs();
            branch.reachedGoal = false;
            branch.unbound = lines;
            if (lines.isEmpty()) {
                pursueGoal(branch);
            } else {
                admission.admit(branch);
            }
        } else if (branch.reachedGoal && branch.unloggedPromises == 0) {
            reportDone(branch);
        } else {
            tell(branch.working());
        }
    }

    /** The ops of this shard's own branch if nothing stands between it and a commit, or else null. */
    public @Nullable List<Op> readyOps(TxnId txn) {
        Branch branch = branches.get(txn);
        return branch != null && branch.reachedGoal ? branch.ops() : null;
    }

    /** What this shard's own branch is waiting for, or null. */
    public @Nullable Progress waitingFor(TxnId txn) {
        Branch branch = branches.get(txn);
        return branch == null || branch.reachedGoal ? null : branch.working();
    }

    /** Seeks those of the bags that are devices which listen only in their windows, so that all are met at once. */
    public void summon(Collection<String> bags, Urgency urgency) {
        for (String bag : bags) {
            DeviceSpec device = tenure.plan().devices().get(bag);
            if (device != null) {
                reach.keepAttentive(device, urgency);
            }
        }
    }

    /** The undecided transactions that hold tuples in the bag. */
    public List<TxnId> holders(String bag) {
        return claims.allOn(bag).stream().map(claim -> claim.branch.txn).toList();
    }

    public boolean isBeingAsked(String device) {
        return !claims.parts(device).isEmpty();
    }

    public Stream<LockRow> locks() {
        return branches.values().stream().flatMap(Locks::of);
    }

    /** A transaction of this shard has ended. */
    public void ended(TxnId txn) {
        promises.leave(txn);
        searches.forget(txn);
    }

    public boolean hasForeignBranches() {
        return branches.keySet().stream().anyMatch(this::isForeign);
    }

    public void conclude(Conclusion conclusion) {
        Branch branch = branches.get(conclusion.getTxn());
        boolean named = branch != null && branch.token == conclusion.getToken();
        if (conclusion.getCommit()) {
            if (branch != null && named) {
                commit(branch);
            }
            reportSettled(conclusion.getTxn());
        } else if (branch != null && (named || (conclusion.getToken() == 0 && branch.round == conclusion.getRound()))) {
            abort(branch);
        }
    }

    public void tick() {
        sweeps.tick();
        searches.tick();
        List.copyOf(branches.values()).forEach(this::checkGoal);
        devices.tick();
    }

    private void pursueGoal(Branch branch) {
        Progress tooWide = branch.wantsVotes() ? wideRounds.objection(branch) : null;
        if (tooWide != null) {
            stop(branch, tooWide);
            return;
        }
        if (branch.wantsVotes()) {
            List<BagClaim> unasked = new ArrayList<>();
            for (BagClaim claim : branch.claims.values()) {
                if (!claim.sealed) {
                    claim.sealed = true;
                    admission.freed(claim.bag);
                    if (claim.device != null) {
                        unasked.add(claim);
                    }
                }
            }
            branch.waitsOnlyForVotes = branch.request.getLast()
                    && branch.predecessors.stream().allMatch(earlier -> earlier.waitsOnlyForVotes);
            canvasser.ask(branch, unasked);
            for (BagClaim claim : unasked) {
                if (claims.parts(claim.bag).stream().anyMatch(part -> part.drifted)) {
                    tenure.agenda().soon(() -> ballots.makeWay(claim.bag));
                }
            }
        }
        checkGoal(branch);
    }

    private void checkGoal(Branch branch) {
        ballots.reviewPins(branch);
        if (branch.reachedGoal
                || branch.end != null
                || !branch.unbound.isEmpty()
                || (branch.wantsVotes() && !canvasser.review(branch))) {
            return;
        }
        if (branch.request.getGoal() == Advance.Goal.PREPARE && !branch.promised) {
            branch.prepared = true;
            branch.promised = true;
            tenure.log().record(Fact.newBuilder().setPrepared(branch.promise()));
            branch.unloggedPromises++;
            tenure.log().afterCommit(() -> branch.unloggedPromises--);
        }
        branch.reachedGoal = true;
        reportDone(branch);
        if (branch.prepared) {
            List.copyOf(branch.successors).forEach(successor -> tenure.agenda().soon(() -> checkGoal(successor)));
        }
    }

    private void reportDone(Branch branch) {
        Progress.Builder done = branch.done(tenure.steadyUs())
                .setFeedCursor(tenure.state().shelves().feed().cursor());
        if (branch.prepared && branch.unloggedPromises == 0) {
            tell(done.addAllOps(branch.ops()).build());
        } else if (branch.prepared) {
            done.addAllOps(branch.ops());
            tenure.log().afterCommit(() -> tell(done.build()));
            if (branch.request.getWidth() == 0 || !branch.successors.isEmpty()) {
                tenure.log().hurry();
            }
        } else {
            if (branch.request.getGoal() == Advance.Goal.BIND) {
                branch.takes().forEach(take -> done.addTakes(Ops.op(take, 0, branch.urgency)));
            }
            tell(done.build());
        }
    }

    /** Tells the home, and lets go at once unless the branch is prepared. */
    private void stop(Branch branch, Progress why) {
        if (branch.end == null) {
            branch.end = why;
            tell(why);
            if (branch.prepared) {
                List.copyOf(branch.successors)
                        .forEach(successor ->
                                stop(successor, successor.lost("", "a transaction before it is in doubt")));
            } else {
                abort(branch);
            }
        }
    }

    /** The home committed its predecessors first, though the word of that may have been lost. */
    private void commit(Branch branch) {
        while (!branch.predecessors.isEmpty()) {
            commit(branch.predecessors.iterator().next());
        }
        chains.committed(branch);
        resolve(branch, true);
        promises.leave(branch.txn);
        for (Branch successor : List.copyOf(branch.successors)) {
            successor.predecessors.remove(branch);
            successor.restsOn.remove(branch);
            checkGoal(successor);
        }
    }

    private void abort(Branch first) {
        chains.broken(first);
        ArrayDeque<Branch> doomed = new ArrayDeque<>(List.of(first));
        while (!doomed.isEmpty()) {
            Branch branch = doomed.remove();
            wideRounds.aborted(branch);
            resolve(branch, false);
            branch.predecessors.forEach(predecessor -> predecessor.successors.remove(branch));
            for (Branch successor : branch.successors) {
                successor.predecessors.remove(branch);
                if (!successor.restsOn.contains(branch)) {
                    tenure.agenda().soon(() -> checkGoal(successor));
                } else if (successor.end == null) {
                    successor.end = successor.lost(successor.working().getBag(), "a transaction before it let go");
                    tell(successor.end);
                    doomed.add(successor);
                }
            }
        }
    }

    private void resolve(Branch branch, boolean commit) {
        branches.remove(branch.txn);
        admission.leave(branch);
        branch.end = branch.end != null ? branch.end : branch.lost("", "it is over");
        if (branch.prepared) {
            tenure.log()
                    .record(Fact.newBuilder()
                            .setResolved(Resolved.newBuilder()
                                    .setTxn(branch.txn)
                                    .setCommit(commit)
                                    .setSteadyUs(tenure.steadyUs())));
        }
        for (BagClaim claim : branch.claims.values()) {
            claims.remove(claim);
            searches.resolved(claim, commit);
            admission.freed(claim.bag);
            if (claim.sealed && (claim.writes || branch.prepared)) {
                tenure.wakeups().signal(claim.bag);
            }
            if (claim.part != null && claim.wasAsked()) {
                charge(claim, claim.part, commit);
            }
            if (claim.part != null && commit && claim.writes) {
                claims.remove(claim.part);
                if (branch.prepared) {
                    orders.commitAsHomeHas(claim.part.device, claim.number(), DeviceOrders.effort(branch));
                } else {
                    orders.commit(claim.part.device, claim.number(), DeviceOrders.effort(branch));
                }
            } else if (claim.part != null) {
                sharing.leave(claim, !commit);
            }
        }
    }

    /** A reader that has joined another's vote has cost the sensor nothing, and an outage is not the rule's waste. */
    private void charge(BagClaim claim, NumberedPart part, boolean commit) {
        Spender spender = Spender.of(claim.branch.request);
        if (commit) {
            tenure.rations().committed(part.device, spender, claim.branch.txn, claim.paid);
        } else if (claim.paid && (part.hasVote() || tenure.steadyUs() - part.firstAskedUs < UNANSWERED_US)) {
            tenure.rations()
                    .failed(part.device, spender, claim.branch.txn, tenure.steadyUs() - part.firstAskedUs, part.pins);
        }
    }

    /** Lets the home forget the commit, so only a leader that is sure to know of every prepared branch may say it. */
    public void reportSettled(TxnId txn) {
        Branch branch = branches.get(txn);
        if (isForeign(txn) && (branch == null || !branch.prepared)) {
            Settled settled = Pending.of(tenure, txn);
            tenure.log()
                    .afterBarrier(() ->
                            peers.send(txn.getHome(), PeerMessage.newBuilder().setSettled(settled)));
        }
    }

    private boolean isForeign(TxnId txn) {
        return !txn.getHome().equals(tenure.building());
    }

    private void tell(Progress progress) {
        peers.send(progress.getTxn().getHome(), PeerMessage.newBuilder().setProgress(progress));
    }

    private final class News implements Ballots.Listener {
        @Override
        public void voted(BagClaim claim) {
            admission.voted(claim);
            checkGoal(claim.branch);
        }

        /** Once its home has been told that it is prepared, the branch may have committed on the vote that it had. */
        @Override
        public void needsAnotherPart(BagClaim reader) {
            Branch branch = reader.branch;
            if (!reader.reader || (branch.prepared && branch.reachedGoal)) {
                stop(branch, branch.stop(Progress.Status.LOST, Reason.NOK, reader.bag, "the device withdrew its vote"));
            } else {
                branch.reachedGoal &= !branch.wantsVotes();
                canvasser.move(branch, List.of(reader));
                checkGoal(branch);
            }
        }

        @Override
        public void stop(Branch branch, Progress why) {
            Participant.this.stop(branch, why);
        }
    }
}
