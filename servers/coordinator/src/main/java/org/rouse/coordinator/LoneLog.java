package org.rouse.coordinator;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.peers.Testimony;
import org.rouse.coordinator.proto.Leaderless;
import org.rouse.messages.WorkMarks;
import org.rouse.messages.proto.LogPlace;
import org.rouse.messages.proto.WorkMark;

/**
 * One life of a member, as its witnesses are told of it while it holds a building alone at a site. Only the group's loop changes it.
 *
 * <p>It is judged by where its log ended when it started alone. A log that it began, had from other members, or was ordered to go on
 * from, is not judged. Nor is one that has since begun a new epoch.
 */
final class LoneLog {
    private final Testimony testimony;
    private volatile WorkMark life;

    LoneLog(String building, long nonce, Testimony testimony) {
        this.testimony = testimony;
        life = WorkMark.newBuilder().setBuilding(building).setLife(nonce).build();
    }

    /** It has yet to lead in this life. */
    void startsAloneFrom(Leaderless end) {
        if (end.getLastIndex() > 0) {
            life = life.toBuilder()
                    .setFound(place(end.getLastTerm(), end.getLastIndex()))
                    .build();
        }
    }

    boolean isJudged() {
        return life.hasFound();
    }

    void trust() {
        life = life.toBuilder().clearFound().build();
    }

    WorkMark markOf(long term, long index) {
        return own().toBuilder().setReached(place(term, index)).build();
    }

    /** A witness that has seen work which the disk lacked, unless an operator has vouched for that. */
    @Nullable
    String accuser() {
        WorkMark own = own();
        return testimony.workSeenOf(own.getBuilding()).entrySet().stream()
                .filter(word -> WorkMarks.speaksAgainst(word.getValue(), own))
                .map(Map.Entry::getKey)
                .findFirst()
                .orElse(null);
    }

    private WorkMark own() {
        WorkMark own = life;
        return testimony.hasAnOperatorsWord(own.getBuilding())
                ? own.toBuilder().clearFound().build()
                : own;
    }

    private static LogPlace place(long term, long index) {
        return LogPlace.newBuilder().setTerm(term).setIndex(index).build();
    }
}
