package org.rouse.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Why a rule, device, bag or transaction is as it is. {@code facts} are sentences for a person. */
public record Explanation(String name, String kind, List<String> facts, List<Item> items) {
    /** One line or bag: the first tuples of the bag, what last changed it, which undecided transactions have locked it, the holds on its outputs, and why the tuples may not be what is so now. */
    public record Item(
            String line,
            @Nullable String verdict,
            List<String> tuples,
            long moreTuples,
            @Nullable String changedBy,
            long ageMs,
            List<String> heldBy,
            List<String> holds,
            @Nullable String doubt) {}
}
