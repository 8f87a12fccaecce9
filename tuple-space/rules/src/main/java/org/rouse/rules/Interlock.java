package org.rouse.rules;

import java.util.List;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Value;

/**
 * A state of one building's outputs that must never be: the one in which all its terms hold.
 *
 * @param exempt the {@code safety} rules, or their templates, that it does not bind
 */
public record Interlock(String name, List<Term> terms, List<String> exempt) {
    public Interlock {
        terms = List.copyOf(terms);
        exempt = List.copyOf(exempt);
    }

    /** One line. It holds while the point of any of these devices meets the condition. */
    public record Term(List<String> devices, String point, Condition condition) {
        public Term {
            devices = List.copyOf(devices);
        }

        /** As the rule language writes it for one of the devices. */
        public String text(String device) {
            return device + " (" + Value.of(point) + ", " + condition + ")";
        }
    }

    public String building() {
        return Names.building(terms.get(0).devices.get(0));
    }

    public List<String> devices() {
        return terms.stream().flatMap(term -> term.devices.stream()).distinct().toList();
    }

    public boolean exempts(String safetyRule) {
        return exempt.stream().anyMatch(given -> Names.standsFor(given, safetyRule));
    }
}
