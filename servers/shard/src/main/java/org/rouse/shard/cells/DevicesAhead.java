package org.rouse.shard.cells;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The devices that know of transactions which the log lacks. Either the log has lost its end, or their gateway lies, and a
 * shard cannot tell which. So one gateway's word stops only the cells that it speaks for, and only while it does. A thief can
 * also use a cell's secret to mislead its other gateway, so the building stops only if no gateway has the secrets of all the
 * witnesses.
 */
final class DevicesAhead {
    /** One or two may be faulty or stolen devices. */
    private static final int ENOUGH = 3;

    private final Map<String, Statement> byDevice = new TreeMap<>();
    private final Map<String, Long> haltedSinceUs = new TreeMap<>();

    /** One boot of the gateway that serves a cell. */
    record Server(String gateway, long boot) {}

    private record Statement(String cell, Set<String> secretHolders, Server server, long sinceUs) {}

    /** Whether the whole building must stop. */
    boolean heard(String device, String cell, Set<String> secretHolders, Server server, long wallUs) {
        Statement earlier = byDevice.get(device);
        byDevice.put(device, new Statement(cell, secretHolders, server, earlier == null ? wallUs : earlier.sinceUs));
        review(wallUs);
        return byDevice.size() >= ENOUGH && secretHolders.stream().noneMatch(this::couldBeBehindAll);
    }

    private boolean couldBeBehindAll(String gateway) {
        return byDevice.values().stream().allMatch(said -> said.secretHolders.contains(gateway));
    }

    /** If the devices did say so, they will say it to the new server too. */
    void servedBy(String cell, Server server, long wallUs) {
        if (byDevice.values().removeIf(said -> said.cell.equals(cell) && !said.server.equals(server))) {
            review(wallUs);
        }
    }

    void forget(Predicate<String> devices, long wallUs) {
        if (byDevice.keySet().removeIf(devices)) {
            review(wallUs);
        }
    }

    boolean isEmpty() {
        return byDevice.isEmpty();
    }

    boolean has(String device) {
        return byDevice.containsKey(device);
    }

    Map<String, Long> haltedDevices() {
        Map<String, Long> sinceUs = new TreeMap<>();
        if (byDevice.size() < ENOUGH) {
            byDevice.forEach((device, said) -> sinceUs.put(device, said.sinceUs));
        }
        return sinceUs;
    }

    List<String> devices() {
        return byDevice.keySet().stream().limit(ENOUGH).toList();
    }

    /** The cells whose devices are to be given no parts, and since when on the wall clock. */
    Map<String, Long> haltedCells() {
        return haltedSinceUs;
    }

    private void review(long wallUs) {
        List<String> cells = byDevice.size() < ENOUGH
                ? List.of()
                : byDevice.values().stream().map(Statement::cell).distinct().toList();
        haltedSinceUs.keySet().retainAll(cells);
        cells.forEach(cell -> haltedSinceUs.putIfAbsent(cell, wallUs));
    }
}
