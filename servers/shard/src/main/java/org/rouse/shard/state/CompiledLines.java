package org.rouse.shard.state;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Line;

/** Lines with a {@link BagRef} for each bag that they name. A rule keeps its own from firing to firing. */
public final class CompiledLines {
    public static final CompiledLines NONE = new CompiledLines(List.of());

    private static final int FEW_BAGS = 16;

    private final List<Line> lines;
    private final @Nullable BagRef[] byLine;
    private final List<BagRef> bags;
    private final List<String> names;

    public CompiledLines(List<Line> lines) {
        this.lines = List.copyOf(lines);
        byLine = new BagRef[lines.size()];
        Map<String, BagRef> byName = new LinkedHashMap<>();
        for (int index = 0; index < byLine.length; index++) {
            String bag = lines.get(index).bag();
            byLine[index] = bag == null ? null : byName.computeIfAbsent(bag, BagRef::new);
        }
        bags = List.copyOf(byName.values());
        names = List.copyOf(byName.keySet());
    }

    public List<Line> lines() {
        return lines;
    }

    public boolean isEmpty() {
        return byLine.length == 0;
    }

    /** Null for an {@code if}. */
    public @Nullable BagRef bag(int line) {
        return byLine[line];
    }

    /** Each once, in the order of the lines. */
    public List<BagRef> bags() {
        return bags;
    }

    /** Its own reference if it has only a few, and otherwise a new one. */
    public BagRef ref(String bag) {
        int index = names.size() <= FEW_BAGS ? names.indexOf(bag) : -1;
        return index < 0 ? new BagRef(bag) : bags.get(index);
    }

    /** Those of {@link #bags}. */
    public List<String> names() {
        return names;
    }
}
