package org.rouse.shard.home;

import java.util.List;
import java.util.function.Predicate;

/**
 * The bags that a search wants writers kept out of, because a change has undone it once.
 *
 * @param forElse whether that befell an {@code else}, which rests on its trials and not on the search of {@code do}
 * @param turned whether its trials take their buildings in the other order. Nothing keeps a device's bag still, so a long search
 *     through one can only try to be shorter.
 */
record SearchLockRequests(List<String> bags, boolean forElse, boolean turned) {
    static final SearchLockRequests NONE = new SearchLockRequests(List.of(), false, false);

    private static final int FEW_ROUNDS = 8;

    /** A new reading has stopped a round, and the search that it was part of. */
    SearchLockRequests afterAReading(List<RefutedRound> undone) {
        return new SearchLockRequests(bags, forElse, turned != (undone.size() > FEW_ROUNDS));
    }

    SearchLockRequests after(List<RefutedRound> undone, boolean ofAnElse, Predicate<String> isDevice) {
        List<String> chosenFrom =
                undone.stream().flatMap(RefutedRound::bagsChosenFrom).distinct().toList();
        boolean turns =
                ofAnElse && undone.size() > FEW_ROUNDS && chosenFrom.stream().anyMatch(isDevice);
        return new SearchLockRequests(chosenFrom, ofAnElse, turned != turns);
    }
}
