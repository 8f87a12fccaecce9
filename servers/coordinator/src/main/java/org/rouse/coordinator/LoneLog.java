package org.rouse.coordinator;

import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.peers.DiskPast;
import org.rouse.messages.proto.LogPlace;
import org.rouse.messages.proto.Pause;
import org.rouse.messages.proto.WorkMark;
import org.rouse.platform.Loop;
import org.rouse.replication.MemberStatus;

/**
 * One life of a member, as its {@link DiskPast} and its witnesses are told of it while it is a building's only voter. That goes by
 * its log, so it holds during a move too, until another member votes. It runs on the group's loop.
 */
final class LoneLog {
    private final String building;
    private final long life;
    private final Loop loop;
    private final Group.Node node;
    private final Set<OrderKey> words = new HashSet<>();
    private boolean isLeading;
    private boolean isAlone;
    private boolean isBeginningAnEpoch;
    private int epoch;
    private @Nullable WorkMark lastOfTurn;
    /** The pause with which an operator gives up what the disk lacks. */
    private volatile @Nullable Pause order;

    LoneLog(String building, long life, Loop loop, Group.Node node) {
        this.building = building;
        this.life = life;
        this.loop = loop;
        this.node = node;
    }

    void opened(MemberStatus log, List<String> voters) {
        isAlone = log.lastIndex() > 0 && voters.equals(List.of(node.transport().self()));
        node.past().opened(building, life, isAlone ? place(log.lastTerm(), log.lastIndex()) : null);
    }

    /** What keeps the member from leading alone, or empty. Any thread may ask. */
    String accusation() {
        return order == null ? node.past().accusationOf(building) : "";
    }

    /** Whether it is accused, and did not begin to lead with a new epoch. */
    boolean leadsAgainstAWitness() {
        return !isBeginningAnEpoch && !node.past().accusationOf(building).isEmpty();
    }

    /** A repeat of an operator's word must not overrule a witness that has spoken since. Only on the node's first loop. */
    boolean isFirstTryOf(OrderKey word) {
        return word.equals(OrderKey.NONE) || words.add(word);
    }

    /** Lets it lead in spite of an accusation, with this pause as its first entry. Any thread may call it. */
    void giveUpLostCommits(Pause pause) {
        if (!accusation().isEmpty()) {
            order = pause;
        }
    }

    /** Gives the pause that the leader must log before anything else, or null. */
    @Nullable
    Pause startedLeading(int inEpoch) {
        isLeading = true;
        epoch = inEpoch;
        Pause owed = order;
        isBeginningAnEpoch = owed != null;
        return owed;
    }

    void stoppedLeading() {
        isLeading = false;
        node.work().withdraw(building);
    }

    /** Before the entry is applied, so that witnesses are told ahead of its answer. */
    void committed(long term, long index, boolean isOnlyVoter) {
        if (isAlone && !isOnlyVoter) {
            end();
        } else if (isLeading && isOnlyVoter) {
            isAlone = true;
            node.past().leadsAlone(building, life, place(term, index));
            node.past().isInEpoch(building, epoch, false);
            report(term, index);
        }
    }

    /** A new epoch gives up whatever the log has lost. */
    void applied(long term, long index, int inEpoch) {
        if (isLeading && inEpoch != epoch) {
            epoch = inEpoch;
            node.past().isInEpoch(building, epoch, true);
            order = null;
            if (isAlone) {
                report(term, index);
            }
        }
    }

    /** The log has other voters, or is gone. */
    void end() {
        isAlone = false;
        order = null;
        node.work().withdraw(building);
        node.past().forget(building);
    }

    /** The first entry of a turn is reported at once, and the rest together. */
    private void report(long term, long index) {
        WorkMark mark = WorkMark.newBuilder()
                .setBuilding(building)
                .setReached(place(term, index))
                .build();
        if (lastOfTurn == null) {
            node.reporter().accept(mark);
            loop.execute(() -> {
                WorkMark last = requireNonNull(lastOfTurn);
                lastOfTurn = null;
                if (isLeading && isAlone && !last.equals(mark)) {
                    node.reporter().accept(last);
                }
            });
        }
        lastOfTurn = mark;
    }

    private static LogPlace place(long term, long index) {
        return LogPlace.newBuilder().setTerm(term).setIndex(index).build();
    }
}
