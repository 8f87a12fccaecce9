package org.rouse.shard.home;

import java.util.List;

/**
 * The bags that a search wants writers kept out of, because a change has undone it once.
 *
 * @param forElse whether that befell an {@code else}, which rests on its trials and not on the search of {@code do}
 */
record Stillness(List<String> bags, boolean forElse) {
    static final Stillness NONE = new Stillness(List.of(), false);

    static Stillness after(List<Refutation> undone, boolean forElse) {
        return new Stillness(
                undone.stream().flatMap(Refutation::bagsChosenFrom).distinct().toList(), forElse);
    }
}
