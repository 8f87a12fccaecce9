package org.rouse.shard.leading;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** Who waits for news of which bag or building. */
public final class Wakeups {
    private final Map<String, Set<Runnable>> waiting = new HashMap<>();

    /** The task runs at the next signal, inside whatever caused it, so it should only put work on the agenda. */
    public void add(String name, Runnable task) {
        waiting.computeIfAbsent(name, any -> new LinkedHashSet<>()).add(task);
    }

    public void remove(String name, Runnable task) {
        Set<Runnable> tasks = waiting.get(name);
        if (tasks != null && tasks.remove(task) && tasks.isEmpty()) {
            waiting.remove(name);
        }
    }

    public void signal(String name) {
        Set<Runnable> tasks = waiting.remove(name);
        if (tasks != null) {
            tasks.forEach(Runnable::run);
        }
    }
}
