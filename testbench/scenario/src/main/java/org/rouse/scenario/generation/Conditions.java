package org.rouse.scenario.generation;

import java.util.LinkedHashMap;
import java.util.Map;
import org.rouse.scenario.Link;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.Settings;

/**
 * The radio conditions under which any generated scenario can be played. Wrong values throw {@link
 * IllegalArgumentException}.
 *
 * @param far makes every link three hops that each lose 20%
 */
public record Conditions(boolean far, Settings.Radio radio) {
    private static final Link FAR = new Link(3, 0.2);

    public Conditions {
        Recipe.need(radio.hidden() >= 0 && radio.hidden() <= 1, "--hidden must be a share from 0 to 1");
        Recipe.need(
                radio.hidden() == 0 || radio.access() == Settings.Access.CSMA,
                "--hidden has a meaning only where frames can collide; add --radio csma");
    }

    public Scenario imposeOn(Scenario scenario) {
        Map<String, Link> links = new LinkedHashMap<>(scenario.links());
        if (far) {
            links.replaceAll((device, link) -> FAR);
        }
        return new Scenario(
                scenario.siteFiles(),
                scenario.site(),
                scenario.settings().withRadio(radio),
                links,
                scenario.stimuli(),
                scenario.requests());
    }
}
