package org.rouse.coordinator.history;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.rouse.coordinator.proto.HistoryQuery;
import org.rouse.coordinator.proto.Stretch;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Decisions;
import org.rouse.messages.proto.Recall;
import org.rouse.platform.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies what this member's history lacks from the others, newest first, so that disks can be replaced one after
 * another and nothing is lost. It walks the whole history once after each sign of a gap, and again later if a member
 * that might have filled one did not answer.
 */
final class Backfill {
    private static final Logger LOG = LoggerFactory.getLogger(Backfill.class);
    private static final long FIRST_AFTER_US = 1_000_000;
    private static final long SOON_AFTER_US = 5_000_000;
    private static final long AGAIN_AFTER_US = 30_000_000;
    private static final long STEP_US = 20_000;
    /** Looking over what is here reads some megabytes a step, and is never urgent. */
    private static final long SKIM_STEP_US = 500_000;

    private final DecisionHistory own;
    private final OtherHistories others;
    private final Loop loop;
    /** The blocks for the next file, oldest first. */
    private final ArrayDeque<ByteBuffer> copied = new ArrayDeque<>();

    private long decisionsCopied;
    private boolean walking;
    private boolean wantsAnotherWalk;
    /** This walk has left something out that may yet be found, and that no whole member lacks too. */
    private boolean incomplete;

    private volatile boolean copying;

    Backfill(DecisionHistory own, OtherHistories others, Loop loop) {
        this.own = own;
        this.others = others;
        this.loop = loop;
    }

    /** From a sign of a gap until all that can be found is on this disk. Any thread may ask. */
    boolean isCopying() {
        return copying;
    }

    void schedule() {
        copying = true;
        if (walking) {
            incomplete = true;
            wantsAnotherWalk = true;
        } else {
            walkAfter(FIRST_AFTER_US);
        }
    }

    private void walkAfter(long delayUs) {
        walking = true;
        loop.after(delayUs, () -> {
            wantsAnotherWalk = false;
            incomplete = false;
            skim(own.cursor() + 1);
        });
    }

    private void end() {
        if (own.isFilling()) {
            loop.after(STEP_US, this::end);
            return;
        }
        walking = false;
        copying = incomplete;
        if (decisionsCopied > 0 && !incomplete) {
            LOG.info("{} decisions of {} were copied from the other members", decisionsCopied, others.building());
            decisionsCopied = 0;
        }
        if (wantsAnotherWalk && others.isMember()) {
            walkAfter(incomplete ? SOON_AFTER_US : AGAIN_AFTER_US);
        }
    }

    private void skim(long before) {
        // Every decision is too new for this, so no block is unpacked.
        HistoryQuery query = HistoryQuery.newBuilder()
                .setRecall(Recall.newBuilder().setBefore(before).setUntilUs(1))
                .build();
        own.search(query, stretch -> {
            if (stretch.getComplete() || !others.isMember()) {
                end();
            } else if (stretch.getReached() < before) {
                loop.after(stretch.getNextHeld() == 0 ? SKIM_STEP_US : STEP_US, () -> skim(stretch.getReached()));
            } else {
                copy(before, stretch);
            }
        });
    }

    private void copy(long before, Stretch gap) {
        long held = gap.getNextHeld();
        if (before <= held + 1) {
            writeFrom(before);
            skim(before);
        } else if (held == 0 && !own.hasRoom()) {
            copied.clear();
            end();
        } else {
            HistoryQuery query = HistoryQuery.newBuilder()
                    .setRecall(Recall.newBuilder().setBefore(before))
                    .setAfter(held)
                    .build();
            others.search(query, gap, found -> take(before, gap, found));
        }
    }

    private void take(long before, Stretch gap, OtherHistories.Found found) {
        List<Decision> decisions = new ArrayList<>(found.best().getDecisionsList());
        if (decisions.isEmpty() || found.best().getReached() != before - decisions.size()) {
            wantsAnotherWalk |= !found.allAnswered();
            incomplete |= !found.allAnswered() && !found.oneIsWhole();
            writeFrom(before);
            copy(Math.max(gap.getNextHeld(), found.best().getNextHeld()) + 1, gap);
            return;
        }
        decisionsCopied += decisions.size();
        Collections.reverse(decisions);
        own.pack(
                Decisions.newBuilder()
                        .addAllDecisions(decisions)
                        .setCursor(before - 1)
                        .build(),
                packed -> {
                    copied.addFirst(ByteBuffer.wrap(packed.bytes()));
                    if (copied.stream().mapToLong(ByteBuffer::remaining).sum() >= DecisionHistory.FILE_BYTES) {
                        writeFrom(packed.first());
                    }
                    loop.after(STEP_US, () -> copy(packed.first(), gap));
                });
    }

    private void writeFrom(long first) {
        if (!copied.isEmpty()) {
            own.fill(first, List.copyOf(copied));
            copied.clear();
        }
    }
}
