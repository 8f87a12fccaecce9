package org.rouse.coordinator.history;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import org.rouse.coordinator.plans.Compression;
import org.rouse.coordinator.proto.HistoryBlock;
import org.rouse.coordinator.proto.HistoryQuery;
import org.rouse.coordinator.proto.Stretch;
import org.rouse.messages.Figures;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Decisions;
import org.rouse.messages.proto.Recall;

/**
 * One page of a walk back through a member's decisions, which stops at the first that the member lacks. A decision that
 * it is shown twice counts once. Clocks step, so one that is too old says nothing of those before it.
 */
final class HistoryWalk {
    private static final int MOST_A_PAGE = 1_000;
    private static final int PAGE_BYTES = 4 << 20;

    private final Recall recall;
    private final long after;
    private final int limit;
    /** Bytes that every wanted decision holds, a character for each. Of a transaction's id, only its home is text, and a point is stored apart from its device. */
    private final String mark;

    private final Stretch.Builder found = Stretch.newBuilder();
    private long bytesLeft;
    private long before;
    private boolean stopped;
    private boolean lastWasTooOld;

    HistoryWalk(HistoryQuery query) {
        recall = query.getRecall();
        after = query.getAfter();
        mark = new String(recall.getName().replaceFirst("\\.[^/]*$", "").getBytes(UTF_8), ISO_8859_1);
        limit = recall.getLimit() <= 0 ? MOST_A_PAGE : Math.min(recall.getLimit(), MOST_A_PAGE);
        bytesLeft = (query.getMostBytes() == 0 ? PAGE_BYTES : Math.min(query.getMostBytes(), PAGE_BYTES))
                - (long) Figures.PAGE_FRAME_BYTES;
        before = recall.getBefore();
    }

    boolean isOver() {
        return stopped || isComplete() || found.getDecisionsCount() == limit;
    }

    /** Whether the outline of a file, which may have grown since, is all that this walk needs of it. */
    boolean passesOver(HistoryBlock outline) {
        return outline.getLatestUs() < recall.getSinceUs() && outline.getLast() >= before - 1;
    }

    /** Unpacks no more than it must. A block that cannot be read is a gap. */
    void through(HistoryBlock block) {
        if (isOver() || block.getFirst() >= before) {
            return;
        }
        boolean tooOld = block.getLatestUs() < recall.getSinceUs();
        if (!tooOld && !isTooNew(recall, block.getEarliestUs())) {
            try {
                byte[] plain = Compression.inflate(block.getDecisions());
                if (new String(plain, ISO_8859_1).contains(mark)) {
                    through(Decisions.parseFrom(plain));
                    return;
                }
            } catch (IOException damaged) {
                return;
            }
        }
        if (joins(block.getLast(), block.getLatestUs())) {
            before = block.getFirst();
            lastWasTooOld = block.getEarliestUs() < recall.getSinceUs();
        }
    }

    void through(Decisions block) {
        long first = block.getCursor() - block.getDecisionsCount() + 1;
        long number = Math.min(block.getCursor(), before - 1);
        if (isOver()
                || number < first
                || !joins(number, block.getDecisions((int) (number - first)).getProposedUs())) {
            return;
        }
        for (; number >= first && !isOver(); number--) {
            Decision decision = block.getDecisions((int) (number - first));
            if (isWanted(decision) && !add(decision)) {
                return;
            }
            before = number;
            lastWasTooOld = decision.getProposedUs() < recall.getSinceUs();
        }
    }

    /** The member has nothing from here down to this number, which is zero if it has nothing lower at all. */
    void gapDownTo(long nextHeld, long nextHeldUs) {
        if (!isOver()) {
            stopped = true;
            found.setNextHeld(nextHeld).setNextHeldUs(nextHeldUs).setComplete(lastWasTooOld && nextHeld == 0);
        }
    }

    Stretch stretch() {
        // The next page sees that last one again, and so can judge a gap that follows it.
        boolean repeats = lastWasTooOld && !stopped && !isComplete() && before + 1 < recall.getBefore();
        return found.setReached(repeats ? before + 1 : before)
                .setComplete(isComplete())
                .build();
    }

    static boolean isTooNew(Recall recall, long atUs) {
        return recall.getUntilUs() != 0 && atUs > recall.getUntilUs();
    }

    private boolean isComplete() {
        return found.getComplete() || before <= after + 1;
    }

    private boolean joins(long number, long atUs) {
        boolean amongTooOld = lastWasTooOld && atUs < recall.getSinceUs();
        if (number < before - 1 && !amongTooOld) {
            gapDownTo(number, atUs);
        }
        return !stopped;
    }

    /** The first is taken whatever its size. */
    private boolean add(Decision decision) {
        bytesLeft -= Figures.bytesInPage(decision);
        stopped = bytesLeft < 0 && found.getDecisionsCount() > 0;
        if (!stopped) {
            found.addDecisions(decision);
        }
        return !stopped;
    }

    private boolean isWanted(Decision decision) {
        long atUs = decision.getProposedUs();
        if (atUs < recall.getSinceUs() || isTooNew(recall, atUs)) {
            return false;
        }
        return NameFilter.of(decision, recall.getName());
    }
}
