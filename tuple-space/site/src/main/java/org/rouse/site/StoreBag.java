package org.rouse.site;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Derivation;
import org.rouse.rules.Rule;
import org.rouse.rules.Setting;
import org.rouse.tuples.Tuple;

/** A bag in the coordinator. {@code holds} is put once, when the bag is made. */
public record StoreBag(
        String name, List<Tuple> holds, @Nullable Derivation derivation) {
    public StoreBag(String name, List<Tuple> holds) {
        this(name, holds, null);
    }

    /** The name of the bag that has a loop's state. */
    public static String ofLoop(Rule loop) {
        return madeUpName(loop.home(), "loop", loop.name());
    }

    /** The same in every release, since a loop's state and a rule's identity depend on it. */
    static String madeUpName(String building, String kind, String key) {
        return building + "/_" + kind + "."
                + UUID.nameUUIDFromBytes(key.getBytes(UTF_8)).toString().substring(24);
    }

    /** Whether it is the name of an aggregate's or a loop's bag. */
    public static boolean isMadeUp(String name) {
        return name.contains("/_") && name.matches("[^/]+/_[a-z]+\\.[0-9a-f]{12}");
    }

    /** Whether a line of the site declares it. The bags of aggregates and loops come with their rules. */
    public boolean isDeclared() {
        return derivation == null || derivation instanceof Setting;
    }

    public StoreBag {
        holds = List.copyOf(holds);
    }
}
