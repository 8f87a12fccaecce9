package org.rouse.gateway.shards;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Offer;
import org.rouse.messages.proto.Vote;

/**
 * Keeps devices' repeats from a leader that is behind. A device repeats a sample or a lock until it is answered, so the later the leader is, the more
 * it would have to read. A session loses nothing, and a rare repeat is enough for a leader that had no use for the first.
 */
final class RepeatFilter {
    private static final long LOCK_PASSES_AFTER_US = 3_000_000;

    /** A sample may wait at its leader for longer than this, and its device repeats all that are not logged. */
    private static final long SAMPLE_PASSES_AFTER_US = 15_000_000;

    /** When each was last passed, the oldest first. */
    private final Map<Word, Long> locksUs = new LinkedHashMap<>();

    private final Map<Word, Long> samplesUs = new LinkedHashMap<>();

    /** An item without what changes from one repeat to the next. */
    private record Word(int device, int incarnation, GatewayItem.KindCase kind, long number, int answer, long ask) {}

    /** To be asked of each item that would go to the leader. */
    boolean isRepeat(GatewayItem item, long nowUs) {
        Map<Word, Long> passedUs = item.hasSample() ? samplesUs : locksUs;
        long againAfterUs = item.hasSample() ? SAMPLE_PASSES_AFTER_US : LOCK_PASSES_AFTER_US;
        Iterator<Long> oldest = passedUs.values().iterator();
        while (oldest.hasNext() && nowUs - oldest.next() >= againAfterUs) {
            oldest.remove();
        }
        Word word = wordOf(item);
        return word != null && passedUs.putIfAbsent(word, nowUs) != null;
    }

    void clear() {
        locksUs.clear();
        samplesUs.clear();
    }

    private static @Nullable Word wordOf(GatewayItem item) {
        Offer offer = item.getOffer();
        Vote vote = item.getVote();
        return switch (item.getKindCase()) {
            case SAMPLE -> word(item, item.getSample().getNumber(), 0, 0);
            case OFFER -> word(item, offer.getNumber(), offer.getKindValue(), offer.hasAgeMs() ? 1 : 0);
            case VOTE -> word(item, vote.getNumber(), vote.getAnswerValue(), vote.getAsk());
            default -> null;
        };
    }

    private static Word word(GatewayItem item, long number, int answer, long ask) {
        return new Word(item.getDevice(), item.getIncarnation(), item.getKindCase(), number, answer, ask);
    }
}
