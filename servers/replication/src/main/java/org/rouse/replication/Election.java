package org.rouse.replication;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.rouse.replication.proto.Envelope;
import org.rouse.replication.proto.Position;
import org.rouse.replication.proto.VoteAnswer;
import org.rouse.replication.proto.VoteAsk;
import org.rouse.replication.store.GroupStore;

/**
 * Asks for votes and gives them.
 *
 * <pre>
 * quiet --no leader heard, or its node gone or silent--> trial --quorum--> candidate --quorum--> won
 * trial, candidate --time is up--> trial          any --a leader heard--> quiet
 * </pre>
 *
 * <p>A trial changes no term, so a member that is cut off disturbs nobody. Recovery, and the founding of a group, are
 * this same election won with a recovery {@link Quorum}: each voter refuses a log older than its own, so the group goes
 * on from the newest. Nothing is sent before the term, vote and log that it rests on are synced.
 */
final class Election {

    private static final long JITTER_US = 100_000;
    /** How far apart two members may notice that a node is lost. With shorter turns the first would inherit all that it led. */
    private static final long NOTICING_US = 60_000;
    /** The same for a node that refuses connections, which each finds at its next dialling. */
    private static final long NOTICING_A_DEATH_US = 25_000;

    /** How far apart two members may have last heard a node that has work to send. */
    private static final long AGREEING_US = 10_000;

    /** How long a recovery waits for the last member, whose log may be the only one to have survived. */
    private static final long GRACE_US = 300_000;
    /** How long it waits for a last member that has a newer log, but may reach too few to win. Empty logs wait for ever. */
    private static final long VETO_US = 5_000_000;
    /** A lone voter's disk may be from before the group grew, so it first gives any others time to miss it. */
    private static final long LONE_LISTEN_US = 250_000;

    private static final int MAX_DOUBLINGS = 4;
    private static final long NEVER = Long.MAX_VALUE;

    private final MemberContext memberContext;
    private final MemberIncarnation boot;
    private final Raft raft;
    private final GroupStore store;
    private final MemberSender outbox;
    private final Winner winner;
    private final RaftTimeouts patience;
    /** By who granted the current ask. */
    private final TreeMap<String, Grant> grants = new TreeMap<>();

    /** Those of them whose logs are as new as this one. */
    private final Set<String> level = new HashSet<>();
    /** The voters whose last answer since there was a leader showed an empty log. */
    private final Set<String> empty = new HashSet<>();

    private final TreeMap<String, Long> answeredUs = new TreeMap<>();
    private @Nullable VoteAsk ask;
    /** Who has answered the current ask, and when it was last sent, which is never until it is synced. */
    private final Set<String> answerers = new HashSet<>();

    private long askedUs = NEVER;
    private long dueUs;
    private long leaderHeardUs;
    private long recoverableSinceUs = NEVER;
    /** When a trial last had a recovery quorum, and since when they have had one, refused by the last member or not. */
    private long quorateUs = Long.MIN_VALUE;

    private long quorateSinceUs;
    private int lastLedTerm;
    private boolean gaveWay;
    private boolean deferred;
    private boolean hasAsked;
    private long waitedOutLagUs;

    /** The last trial that was refused only because the leader seemed alive. */
    private @Nullable Refusal tooSoon;

    private record Grant(long boot, boolean rejoined) {}

    private record Refusal(String candidate, Envelope trial) {}

    /** Hears of a win, and whether it took a recovery quorum. An heir should lead instead, once it has the log. */
    interface Winner {
        void won(boolean recovering, @Nullable String heir);
    }

    Election(MemberSender outbox, GroupStore store, Winner winner) {
        this.outbox = outbox;
        this.store = store;
        this.winner = winner;
        memberContext = outbox.memberContext();
        boot = outbox.boot();
        raft = outbox.raft();
        patience = new RaftTimeouts(memberContext, raft, store);
        lastLedTerm = raft.term();
        if (memberContext.initial().getVotersCount() == 1 || raft.voters().size() == 1) {
            dueUs = memberContext.nowUs() + LONE_LISTEN_US;
        } else if (isFirstFounder()) {
            dueUs = memberContext.nowUs();
        } else {
            waitFor(patience.silenceUs());
        }
    }

    void leaderIsAlive() {
        leaderWasAlive(memberContext.nowUs());
    }

    void leaderWasAlive(long atUs) {
        ask = null;
        empty.clear();
        tooSoon = null;
        recoverableSinceUs = NEVER;
        quorateUs = Long.MIN_VALUE;
        lastLedTerm = raft.term();
        leaderHeardUs = atUs;
        gaveWay = false;
        waitedOutLagUs = 0;
        dueUs = leaderHeardUs + patience.silenceUs() + turnUs(JITTER_US / 4);
    }

    RaftTimeouts patience() {
        return patience;
    }

    long dueUs() {
        return dueUs;
    }

    void tick() {
        // A wait that began behind a replay of seconds must not outlast it by as much.
        if (waitedOutLagUs > 0 && patience.lagUs() < waitedOutLagUs / 2) {
            long beforeUs = dueUs;
            waitFor(patience.candidacyUs());
            dueUs = Math.min(dueUs, beforeUs);
        }
        forsakeLeaderIfGone();
        if (memberContext.nowUs() < dueUs || isLoyal() || !store.isSynced()) {
            // A recovery needs every answer of two rounds, so one lost message must not cost it a whole term.
            if (ask != null && askedUs <= memberContext.nowUs() - patience.askAgainUs()) {
                askTheSilent(ask);
            }
            return;
        }
        if (raft.isCandidate() || raft.leader() != null) {
            raft.follow(raft.term());
        }
        // The first founder tries at every tick, unless the answers would then come too late for each trial.
        if (raft.lastIndex() > 0 || (isFirstFounder() && patience.lagUs() > 0)) {
            waitFor(patience.trialUs());
        } else if (!isFirstFounder()) {
            waitFor(patience.silenceUs());
        }
        if (raft.voters().contains(memberContext.self()) && againstStanding().isEmpty()) {
            begin(VoteAsk.newBuilder().setTrial(true).setTerm(raft.term() + 1));
        }
    }

    void takeOver(Position leadersLast) {
        if (leadersLast.equals(raft.last()) && raft.voters().contains(memberContext.self())) {
            stand(true);
        }
    }

    /** A stranger with a newer log shows that the group has changed, so the quorums that this member knows are void. */
    void heardOfLog(String node, Position theirs) {
        Position own = raft.last();
        boolean newer = theirs.getTerm() != own.getTerm()
                ? theirs.getTerm() > own.getTerm()
                : theirs.getIndex() > own.getIndex();
        if (newer && !raft.voters().contains(node)) {
            ask = null;
            waitFor(4 * patience.silenceUs());
        }
    }

    void asked(String candidate, Envelope message) {
        VoteAsk theirs = message.getVoteAsk();
        forsakeLeaderIfGone();
        boolean founding = theirs.getLast().getIndex() == 0;
        boolean granted = (theirs.getInvited() || !isLoyal())
                && (!founding
                        || (raft.voters().contains(memberContext.self())
                                && againstStanding().isEmpty()))
                && raft.grants(candidate, theirs);
        if (granted && !theirs.getTrial()) {
            waitFor(patience.silenceUs());
        } else if (theirs.getTrial() && isLoyal()) {
            tooSoon = new Refusal(candidate, message);
        } else if (theirs.getTrial() && hasYetToCompareLogs() && !message.getRejoined()) {
            dueUs = memberContext.nowUs();
        } else if (granted && ask == null && !gaveWay) {
            // Only once, or a member that cannot hear the answers would keep all others from standing.
            gaveWay = true;
            dueUs = Math.max(dueUs, memberContext.nowUs() + patience.trialUs() + patience.headStartUs());
        }
        heardOfLog(candidate, theirs.getLast());
        Envelope.Builder answer = Envelope.newBuilder()
                .setVoteAnswer(VoteAnswer.newBuilder()
                        .setTrial(theirs.getTrial())
                        .setTerm(theirs.getTerm())
                        .setAskerBoot(message.getBoot())
                        .setLast(raft.last())
                        .setGranted(granted));
        boolean rejoinedWhenVoting = boot.hasRejoined();
        if (theirs.getTrial()) {
            outbox.send(candidate, answer);
        } else {
            store.afterSync(() -> {
                if (boot.hasRejoined() == rejoinedWhenVoting) {
                    outbox.send(candidate, answer);
                }
            });
        }
    }

    void answered(String voter, Envelope message) {
        VoteAnswer answer = message.getVoteAnswer();
        answeredUs.put(voter, memberContext.nowUs());
        if (answer.hasLast() && answer.getLast().getIndex() == 0) {
            empty.add(voter);
        } else {
            empty.remove(voter);
        }
        if (ask != null && answer.getTrial() == ask.getTrial() && answer.getTerm() == ask.getTerm()) {
            answerers.add(voter);
        }
        if (!answer.getGranted()) {
            recoverableSinceUs = NEVER;
        } else if (ask != null
                && answer.getAskerBoot() == boot.nonce()
                && answer.getTrial() == ask.getTrial()
                && answer.getTerm() == ask.getTerm()) {
            grants.put(voter, new Grant(message.getBoot(), message.getRejoined()));
            if (!answer.hasLast() || answer.getLast().equals(raft.last())) {
                level.add(voter);
            }
            tally(ask);
        }
    }

    /** Why there is no leader, for an operator. */
    String obstacle() {
        List<String> voters = raft.voters();
        List<String> silent = voters.stream()
                .filter(voter -> !voter.equals(memberContext.self()))
                .filter(voter -> answeredUs.getOrDefault(voter, Long.MIN_VALUE)
                        < memberContext.nowUs() - 4 * patience.silenceUs())
                .toList();
        if (!voters.contains(memberContext.self())) {
            return "waiting to hear from the leader of " + String.join(", ", voters);
        }
        String against = againstStanding();
        if (against.isEmpty() && voters.size() - silent.size() >= Quorum.recoverySize(voters.size())) {
            against = againstRecovering();
        }
        if (!against.isEmpty()) {
            return against;
        }
        if (ask == null || silent.isEmpty()) {
            return "electing a leader";
        }
        return "no leader: that takes " + Quorum.majority(voters.size()) + " of the " + voters.size()
                + " members if they have all rejoined since they started, or else "
                + Quorum.recoverySize(voters.size()) + ", and there is no answer from " + String.join(", ", silent)
                + ". Start or reconnect them, with an empty disk if need be. Forcing recovery may lose commits";
    }

    private String againstStanding() {
        if (raft.lastIndex() == 0) {
            return memberContext.hostKnowledge().againstFounding();
        }
        return raft.voters().size() == 1 ? memberContext.hostKnowledge().againstLeadingAlone(boot.isVouchedFor()) : "";
    }

    private String againstRecovering() {
        List<String> others =
                raft.voters().stream().filter(voter -> !empty.contains(voter)).toList();
        return raft.lastIndex() > 0 && others.size() < raft.voters().size()
                ? memberContext.hostKnowledge().againstCountingEmptyLogs(others)
                : "";
    }

    /** Its links may have got worse since the leader was last heard, so this is judged afresh. */
    private boolean isLoyal() {
        return raft.leader() != null && memberContext.nowUs() - leaderHeardUs < patience.loyalUs();
    }

    /** If its whole node is gone or silent, there is no more to wait out. Whoever asks first is let go first. */
    private void forsakeLeaderIfGone() {
        String leader = raft.leader();
        boolean gone = leader != null && memberContext.transport().isGone(leader);
        if (gone || (leader != null && memberContext.transport().isSilent(leader))) {
            // A trial is refused by those who have yet to notice a silence.
            dueUs = memberContext.nowUs() + (gone ? turnUs(NOTICING_A_DEATH_US) : AGREEING_US + turnUs(NOTICING_US));
            raft.forsakeLeader();
            // Whoever noticed first would otherwise wait out a whole trial, and the others would wait for it.
            Refusal regretted = tooSoon;
            tooSoon = null;
            if (regretted != null) {
                asked(regretted.candidate, regretted.trial);
            }
        }
    }

    /**
     * Followers lose their leader at the same moment, so they take turns, where random waits would often split the vote.
     * Each group starts from another member, so that one node does not inherit all that the lost one led.
     */
    private long turnUs(long leastStepUs) {
        List<String> voters = raft.voters();
        String leader = raft.leader();
        int followers = Math.max(1, voters.size() - 1);
        int behindLeader = Math.floorMod(
                voters.indexOf(memberContext.self()) - (leader == null ? 0 : voters.indexOf(leader)), followers + 1);
        long stepUs = Math.max(leastStepUs, patience.headStartUs());
        return Math.floorMod(behindLeader + memberContext.group().hashCode(), followers) * stepUs
                + (memberContext.memberServices().reluctant().getAsBoolean() ? followers * stepUs : 0);
    }

    private void stand(boolean invited) {
        raft.stand();
        waitFor(patience.candidacyUs());
        begin(VoteAsk.newBuilder().setTerm(raft.term()).setInvited(invited));
    }

    private void begin(VoteAsk.Builder builder) {
        VoteAsk begun = builder.setLast(raft.last()).build();
        ask = begun;
        grants.clear();
        level.clear();
        hasAsked = true;
        answerers.clear();
        askedUs = NEVER;
        store.afterSync(() -> {
            if (!begun.equals(ask)) {
                return;
            }
            askTheSilent(begun);
            if (!begun.getTrial()) {
                waitFor(patience.candidacyUs());
            }
            grants.put(memberContext.self(), new Grant(boot.nonce(), boot.hasRejoined()));
            tally(begun);
        });
    }

    private void askTheSilent(VoteAsk current) {
        askedUs = memberContext.nowUs();
        for (String voter : raft.voters()) {
            if (!voter.equals(memberContext.self()) && !answerers.contains(voter)) {
                outbox.send(voter, Envelope.newBuilder().setVoteAsk(current));
            }
        }
    }

    private void tally(VoteAsk current) {
        boolean stillOpen = current.getTrial()
                ? current.getTerm() == raft.term() + 1
                : current.getTerm() == raft.term() && raft.isCandidate();
        Quorum quorum = new Quorum(raft.voters().size());
        List<Grant> counted =
                raft.voters().stream().map(grants::get).filter(Objects::nonNull).toList();
        counted.forEach(grant -> quorum.count(1, grant.rejoined));
        if (!stillOpen || quorum.any() == Quorum.NONE) {
            return;
        }
        boolean recovering = quorum.ordinary() == Quorum.NONE;
        if (recovering && !againstRecovering().isEmpty()) {
            return;
        }
        if (!current.getTrial()) {
            if (raft.lastIndex() == 0 && counted.size() == raft.voters().size()) {
                boot.heardOfFounding(counted.stream().map(Grant::boot).toList());
            }
            leaderIsAlive();
            raft.lead();
            winner.won(recovering, recovering ? heir() : null);
        } else if (recovering && defers()) {
            deferred = true;
            ask = null;
            waitFor(patience.candidacyUs());
        } else if (!recovering || grants.keySet().containsAll(raft.voters()) || graceIsOver()) {
            stand(false);
        }
    }

    private boolean hasYetToCompareLogs() {
        return !hasAsked && !boot.hasRejoined() && raft.lastIndex() > 0 && raft.term() == lastLedTerm;
    }

    /**
     * After a start of all, every member holds a trial at once. Each leaves its first chance to any with as new a log that is nearer to
     * the preferred leader in the list of voters, so they do not split the vote.
     */
    private boolean defers() {
        List<String> voters = raft.voters();
        // A first founder's head start is soon lost among a thousand foundings.
        int first = raft.lastIndex() == 0 && patience.lagUs() > 0
                ? voters.indexOf(memberContext.initial().getVoters(0))
                : voters.indexOf(preferredLeader());
        ToIntFunction<String> rank = voter -> Math.floorMod(voters.indexOf(voter) - first, voters.size());
        return !deferred
                && first >= 0
                && level.stream().anyMatch(other -> rank.applyAsInt(other) < rank.applyAsInt(memberContext.self()));
    }

    /** The preferred leader, if that is another member, whose node is up. */
    private @Nullable String heir() {
        String preferred = preferredLeader();
        return (answeredUs.containsKey(preferred)
                                || memberContext.failureDetector().tokenOf(preferred) != 0)
                        && !memberContext.failureDetector().isLost(preferred)
                        && raft.voters().contains(preferred)
                        && !preferred.equals(memberContext.self())
                ? preferred
                : null;
    }

    /** At a founding, the first founder has a head start instead. */
    private String preferredLeader() {
        return raft.lastIndex() == 0 ? "" : memberContext.hostKnowledge().preferredLeader();
    }

    private boolean graceIsOver() {
        recoverableSinceUs = Math.min(recoverableSinceUs, memberContext.nowUs());
        if (quorateUs < memberContext.nowUs() - VETO_US) {
            quorateSinceUs = memberContext.nowUs();
        }
        quorateUs = memberContext.nowUs();
        return memberContext.nowUs() - recoverableSinceUs >= GRACE_US + patience.lagUs()
                || (raft.lastIndex() > 0 && quorateUs - quorateSinceUs >= VETO_US);
    }

    private boolean isFirstFounder() {
        return memberContext.initial().getVoters(0).equals(memberContext.self());
    }

    /** Each term without a leader, after two, doubles the wait, so that slow disks and links get their answers in. */
    private void waitFor(long leastUs) {
        waitedOutLagUs = patience.lagUs();
        int doublings = Math.max(0, Math.min(MAX_DOUBLINGS, raft.term() - lastLedTerm - 2));
        dueUs = memberContext.nowUs()
                + ((leastUs + memberContext.random().nextLong(JITTER_US + 2 * patience.headStartUs())) << doublings);
    }
}
