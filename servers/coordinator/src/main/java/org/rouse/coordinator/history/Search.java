package org.rouse.coordinator.history;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import org.rouse.coordinator.plans.Packing;
import org.rouse.coordinator.proto.HistoryBlock;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Decisions;
import org.rouse.messages.proto.Recall;
import org.rouse.shard.state.Notes;

/** One page of a walk back through a building's decisions. A decision that it is shown twice counts once. */
final class Search {
    private static final int MOST_A_PAGE = 1_000;

    private final Recall recall;
    private final int limit;
    /** Bytes that every wanted decision holds, a character for each. Of a transaction's id, only its home is text. */
    private final String mark;

    private final Decisions.Builder found = Decisions.newBuilder();
    private long before;
    private boolean pastSince;

    Search(Recall recall, long newest) {
        this.recall = recall;
        mark = new String(recall.getName().replaceFirst("\\.\\d+\\.\\d+$", "").getBytes(UTF_8), ISO_8859_1);
        limit = recall.getLimit() <= 0 ? MOST_A_PAGE : Math.min(recall.getLimit(), MOST_A_PAGE);
        before = recall.getBefore() == 0 ? newest + 1 : Math.min(recall.getBefore(), newest + 1);
    }

    long before() {
        return before;
    }

    boolean isOver() {
        return pastSince || found.getDecisionsCount() == limit;
    }

    /** Unpacks no more than it must. A block that cannot be read shows in the answer as missed. */
    void through(HistoryBlock block) {
        if (isOver() || block.getFirst() >= before) {
            return;
        }
        boolean tooOld = block.getLatestUs() < recall.getSinceUs();
        if (!tooOld && !isTooNew(block.getEarliestUs())) {
            try {
                byte[] plain = Packing.inflate(block.getDecisions());
                if (new String(plain, ISO_8859_1).contains(mark)) {
                    through(Decisions.parseFrom(plain));
                    return;
                }
            } catch (IOException damaged) {
                return;
            }
        }
        found.setMissed(found.getMissed() + Math.max(0, before - 1 - block.getLast()));
        before = block.getFirst();
        pastSince = tooOld;
    }

    void through(Decisions block) {
        long first = block.getCursor() - block.getDecisionsCount() + 1;
        long number = Math.min(block.getCursor(), before - 1);
        boolean allTooOld = number >= first;
        for (; number >= first && !isOver(); number--) {
            Decision decision = block.getDecisions((int) (number - first));
            found.setMissed(found.getMissed() + before - 1 - number);
            before = number;
            allTooOld &= decision.getProposedUs() < recall.getSinceUs();
            if (isWanted(decision)) {
                found.addDecisions(decision);
            }
        }
        pastSince |= allTooOld && number < first;
    }

    /** {@code unread} is the number below which files were left unread, or zero. */
    Decisions page(long unread) {
        if (isOver()) {
            return found.setCursor(pastSince || before == 1 ? 0 : before).build();
        }
        return found.setMissed(found.getMissed() + Math.max(0, before - Math.max(1, unread)))
                .setCursor(unread)
                .build();
    }

    private boolean isWanted(Decision decision) {
        long atUs = decision.getProposedUs();
        if (atUs < recall.getSinceUs() || isTooNew(atUs)) {
            return false;
        }
        String name = recall.getName();
        return name.isEmpty()
                || Notes.names(name, decision.getRule())
                || name.equals(decision.getKey())
                || (decision.hasFollows()
                        && name.equals(Protos.text(decision.getFollows().getTxn())))
                || isIn(decision.getBag(), name)
                || decision.getOpsList().stream().anyMatch(op -> isIn(op.getBag(), name))
                || name.equals(Protos.text(decision.getTxn()));
    }

    private boolean isTooNew(long atUs) {
        return recall.getUntilUs() != 0 && atUs > recall.getUntilUs();
    }

    private static boolean isIn(String bag, String zone) {
        return bag.startsWith(zone) && (bag.length() == zone.length() || bag.charAt(zone.length()) == '/');
    }
}
