package org.rouse.launch.node;

import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.rouse.rules.Names;
import org.rouse.scenario.Link;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.ScenarioFolder;
import org.rouse.scenario.Settings;
import org.rouse.scenario.Stimulus;
import org.rouse.site.Point;
import org.rouse.site.Site;
import org.rouse.site.SiteDevice;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;
import org.rouse.site.Table;
import org.rouse.tuples.Value;

/** A scenario for someone who has only a site, and types its stimuli as they go. */
public final class TypedScenario {
    private static final Link NEARBY = new Link(1, 0.1);

    private TypedScenario() {}

    /** Takes a scenario folder, or a site folder, which an earlier release may have put in force. */
    public static Scenario load(Path folder) {
        if (!Files.exists(folder.resolve(SiteFiles.DEVICES))) {
            return ScenarioFolder.load(folder);
        }
        SiteFiles files = SiteFiles.read(folder);
        Site site = SiteLoader.loadStored(files);
        Map<String, Link> links = site.devices().stream().collect(Collectors.toMap(SiteDevice::name, device -> NEARBY));
        return new Scenario(files, site, Settings.of(1, Duration.ZERO, Duration.ZERO), links, List.of(), List.of());
    }

    /** Reads {@code DEVICE POINT VALUE}, with the value written as in a table. */
    public static Stimulus stimulus(Scenario scenario, String line) {
        String[] words = line.strip().split("\\s+", 3);
        if (words.length < 3) {
            throw new IllegalArgumentException("a sample is a device, a point and a value, with spaces between");
        }
        Point point = DevicesShell.device(scenario, words[0]).point(words[1]);
        if (point == null || (point.role() != Point.Role.SENSOR && point.role() != Point.Role.EVENT)) {
            throw new IllegalArgumentException(words[0] + " has no sensor or event named " + Names.quoted(words[1]));
        }
        Value value = value(words[2], point);
        String objection = measures(point) ? null : point.objectionTo(value);
        if (objection != null) {
            throw new IllegalArgumentException(objection);
        }
        return new Stimulus(0, 0, words[0], words[1], value, List.of());
    }

    /** Such a point may be given anything that a broken probe would show. */
    private static boolean measures(Point point) {
        return point.role() == Point.Role.SENSOR && point.type() == Point.Type.NUMBER;
    }

    private static Value value(String text, Point point) {
        List<Value> values = new ArrayList<>();
        List<String> mistakes = new ArrayList<>();
        new Table("the sample", List.of("value"), List.of())
                .writtenByPrograms()
                .read(
                        new StringReader("value\n\"" + text.replace("\"", "\"\"") + "\"\n"),
                        row -> values.add(
                                measures(point) ? row.sample("value", point.type()) : row.value("value", point.type())),
                        mistake -> mistakes.add(mistake.cause()));
        if (values.isEmpty()) {
            throw new IllegalArgumentException(String.join("; ", mistakes));
        }
        return values.get(0);
    }
}
