package org.rouse.sequences;

import java.util.HashMap;
import java.util.Map;
import java.util.function.UnaryOperator;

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

    /** The name in force of a bag, or of a rule or limit alarm after its sort, as in {@code rule purge}. */
    String known(String edited) {
        return renamed(edited, devices::known, rules::known);
    }

    String edited(String known) {
        return renamed(known, devices::edited, rules::edited);
    }

    /** An alarm's kind, and its subject's name in force. */
    String knownAlarm(String kind, String subject) {
        return kind.equals("limit") ? known("limit " + subject) : kind + " " + devices.known(rules.known(subject));
    }

    private static String renamed(String name, UnaryOperator<String> device, UnaryOperator<String> rule) {
        if (name.startsWith("rule ")) {
            return "rule " + rule.apply(name.substring("rule ".length()));
        }
        int start = name.startsWith("limit ") ? name.indexOf(':') + 1 : 0;
        return name.substring(0, start) + device.apply(name.substring(start));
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
