package org.rouse.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the holders of tokens did besides transactions, newest first.
 *
 * @param forgottenUntil set if some that were asked for may be too old to be kept
 * @param missing the buildings that are out of reach, and "(catalog)" if that is
 */
public record Actions(List<Action> actions, @Nullable String forgottenUntil, List<String> missing) {
    /** Such as {@code acknowledge}, {@code disable} or {@code apply}. One that concerns the whole cluster has no building. */
    public record Action(
            String at,
            @Nullable String by,
            String action,
            @Nullable String building,
            String subject,
            @Nullable String detail,
            @Nullable String why) {}
}
