package org.rouse.sequences;

import java.util.HashMap;
import java.util.Map;

/** The devices and rules that an edit renames. A replay knows each by its name in force. */
public final class Renaming {
    public static final Renaming NONE = new Renaming(Map.of(), Map.of());

    /** Tells a newcomer from the device or rule whose name it takes. */
    private static final String NEW = " (new)";

    final Table devices;
    final Table rules;

    /** Each has the new names by the old. */
    public Renaming(Map<String, String> devices, Map<String, String> rules) {
        this.devices = new Table(devices);
        this.rules = new Table(rules);
    }

    static final class Table {
        private final Map<String, String> newNames;
        private final Map<String, String> oldNames = new HashMap<>();

        private Table(Map<String, String> newNames) {
            this.newNames = newNames;
            newNames.forEach((old, name) -> oldNames.put(name, old));
        }

        String edited(String known) {
            return newNames.getOrDefault(known, known.replace(NEW, ""));
        }

        String known(String edited) {
            return oldNames.getOrDefault(edited, newNames.containsKey(edited) ? edited + NEW : edited);
        }
    }
}
