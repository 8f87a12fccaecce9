package org.rouse.shard.state;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The bags that one fact has changed, each once and in order. Nearly always they are so few that a hash set would cost more than the changes. */
final class ChangedBags {
    private static final int FEW = 12;

    private final List<String> names = new ArrayList<>();
    private @Nullable Set<String> many;

    void add(String name) {
        if (many == null && names.size() == FEW) {
            many = new HashSet<>(names);
        }
        if (many != null ? many.add(name) : !names.contains(name)) {
            names.add(name);
        }
    }

    void forEach(Consumer<String> action) {
        names.forEach(action);
    }

    void clear() {
        names.clear();
        many = null;
    }
}
