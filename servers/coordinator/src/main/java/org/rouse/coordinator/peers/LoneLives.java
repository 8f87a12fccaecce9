package org.rouse.coordinator.peers;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.proto.KeptPast;
import org.rouse.messages.WorkMarks;
import org.rouse.messages.proto.LogPlace;
import org.rouse.messages.proto.WorkMark;

/**
 * The lives in which this disk has been a building's only voter, and where each ended. A term and an index say nothing without their
 * life, since an old disk gives them out again. So a mark is held only if its life is listed here, and had come that far.
 */
final class LoneLives {
    private static final int MOST_LIVES = 256;

    private final KeptPast.Log.Builder kept;
    private final long life;
    /** Where the log ended at the start. Null for a log that was begun in this life, or had from other members. */
    private final @Nullable LogPlace found;

    private LogPlace accountedFor;
    private boolean hasBegunAnEpoch;

    private LoneLives(KeptPast.Log.Builder kept, long life, @Nullable LogPlace found) {
        this.kept = kept;
        this.life = life;
        this.found = found;
        accountedFor = found == null ? LogPlace.getDefaultInstance() : found;
        kept.addLivesBuilder().setId(life);
    }

    /** A life whose log needs no judging, and has come to {@code place}. */
    static LoneLives afresh(String building, long life, LogPlace place) {
        return new LoneLives(KeptPast.Log.newBuilder().setBuilding(building).setBase(place), life, null);
    }

    /** The life after those of {@code before}. Their file may be newer than the log, if the folder was copied while in use. */
    static LoneLives after(KeptPast.Log before, long life, LogPlace found) {
        KeptPast.Log.Builder kept = before.toBuilder().clearLives();
        kept.setBase(before.hasBase() ? WorkMarks.earlier(before.getBase(), found) : found);
        LogPlace begun = kept.getBase();
        for (KeptPast.Life earlier : before.getLivesList()) {
            LogPlace ended = earlier.hasEnded() ? WorkMarks.earlier(earlier.getEnded(), found) : found;
            if (!ended.equals(begun)) {
                kept.addLives(earlier.toBuilder().setEnded(ended));
            }
            begun = ended;
        }
        if (kept.getLivesCount() >= MOST_LIVES) {
            kept.setBase(kept.getLives(0).getEnded()).removeLives(0);
        }
        return new LoneLives(kept, life, found);
    }

    /** Whether the mark is news of work that this disk lacks. The work of one life is news only once. */
    boolean learnsOfALoss(WorkMark seen) {
        if (found == null || seen.getLife() == life) {
            return false;
        }
        accountedFor = WorkMarks.later(accountedFor, seen.getReached());
        List<Long> lost = kept.getLostLivesList();
        if (!WorkMarks.isBeyond(seen.getReached(), heldOf(seen, found)) || lost.contains(seen.getLife())) {
            return false;
        }
        kept.clearLostLives()
                .addAllLostLives(lost.subList(Math.max(0, lost.size() - MOST_LIVES), lost.size()))
                .addLostLives(seen.getLife());
        return true;
    }

    /** Release 0.5.0 dates no marks and lists no lives, so all that is known of those is that they ended before this one. */
    private LogPlace heldOf(WorkMark seen, LogPlace end) {
        return kept.getLivesList().stream()
                .filter(known -> known.getId() == seen.getLife())
                .map(KeptPast.Life::getEnded)
                .findFirst()
                .orElse(seen.hasEpochDate() ? kept.getBase() : end);
    }

    /** Whether a new epoch has given up what was lost by this date. */
    boolean hasGivenUp(int epochDate) {
        return hasBegunAnEpoch || kept.getEpoch() > epochDate;
    }

    void accuse(String accusation) {
        kept.setAccusation(accusation);
    }

    /** Empty unless the disk has been shown to be old since the building's epoch began. */
    String accusation() {
        return kept.getAccusation();
    }

    int epoch() {
        return kept.getEpoch();
    }

    void isInEpoch(int number, boolean hasJustBegun) {
        kept.setEpoch(number);
        if (hasJustBegun) {
            hasBegunAnEpoch = true;
            kept.clearAccusation();
        }
    }

    /** A witness takes it in place of any mark that has been judged, and of no other. */
    WorkMark sign(WorkMark reached) {
        WorkMark.Builder mark = reached.toBuilder().setLife(life);
        return (found == null ? mark : mark.setFound(accountedFor)).build();
    }

    KeptPast.Log toKeep() {
        return kept.build();
    }
}
