package org.rouse.scenario;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;
import org.rouse.rules.Names;
import org.rouse.site.BadCell;
import org.rouse.site.Mistake;
import org.rouse.site.Point;
import org.rouse.site.Row;
import org.rouse.site.Site;
import org.rouse.site.SiteDevice;
import org.rouse.site.Table;
import org.rouse.site.WrittenDurations;
import org.rouse.tuples.Value;

/** Reads and writes links.csv and stimuli.csv. */
final class ScenarioTables {
    static final String LINKS = "links.csv";
    static final String STIMULI = "stimuli.csv";
    private static final int MOST_HOPS = 15;
    private static final int MOST_SUGGESTIONS = 100;
    private static final List<String> LINK_COLUMNS = List.of("device", "hops", "loss");

    private final Site site;
    private final Consumer<Mistake> mistakes;
    private final Map<String, String> ruleNames = new LinkedHashMap<>();
    private final Map<String, List<String>> expectations = new HashMap<>();
    private int suggestions;

    ScenarioTables(Site site, Consumer<Mistake> mistakes) {
        this.site = site;
        this.mistakes = mistakes;
        site.rules().forEach(rule -> ruleNames.put(rule.name(), rule.name()));
    }

    Map<String, Link> readLinks(Path folder) {
        Map<String, Link> links = new LinkedHashMap<>();
        Set<String> named = new HashSet<>();
        Consumer<Row> reader = row -> {
            SiteDevice device = device(row);
            if (!named.add(device.name())) {
                throw row.bad("device", "has a row already; remove one");
            }
            links.put(device.name(), link(row));
        };
        if (new Table(LINKS, LINK_COLUMNS, List.of())
                .writtenByPrograms()
                .read(folder.resolve(LINKS), reader, mistakes)) {
            site.devices().stream()
                    .filter(device -> !named.contains(device.name()))
                    .forEach(device -> mistakes.accept(new Mistake(LINKS, 0, "add a row for " + device.name())));
        }
        return links;
    }

    List<Stimulus> readStimuli(Path folder) {
        List<Stimulus> stimuli = new ArrayList<>();
        new Table(STIMULI, List.of("at_ms", "device", "point", "value"), List.of("expects"))
                .writtenByPrograms()
                .read(folder.resolve(STIMULI), row -> stimuli.add(stimulus(row)), mistakes);
        stimuli.sort(Comparator.comparingLong(Stimulus::atUs));
        return stimuli;
    }

    static void write(Scenario scenario, Path folder) throws IOException {
        try (CSVPrinter table = printer(folder.resolve(LINKS), "device", "hops", "loss")) {
            for (SiteDevice device : scenario.site().devices()) {
                Link link = scenario.link(device.name());
                table.printRecord(
                        device.name(),
                        link.hops(),
                        BigDecimal.valueOf(link.loss()).toPlainString());
            }
        }
        List<Stimulus> byRow = new ArrayList<>(scenario.stimuli());
        byRow.sort(Comparator.comparingInt(Stimulus::row));
        try (CSVPrinter table = printer(folder.resolve(STIMULI), "at_ms", "device", "point", "value", "expects")) {
            for (Stimulus stimulus : byRow) {
                table.printRecord(
                        millis(stimulus.atUs()),
                        stimulus.device(),
                        stimulus.point(),
                        stimulus.value() instanceof Value.Text text ? text.text() : stimulus.value(),
                        String.join(" ", stimulus.expects()));
            }
        }
    }

    static String millis(long us) {
        return BigDecimal.valueOf(us, 3).stripTrailingZeros().toPlainString();
    }

    private static CSVPrinter printer(Path path, String... header) throws IOException {
        CSVFormat format = CSVFormat.DEFAULT
                .builder()
                .setHeader(header)
                .setRecordSeparator('\n')
                .get();
        return new CSVPrinter(Files.newBufferedWriter(path), format);
    }

    private static Link link(Row row) {
        long hops = row.whole("hops");
        if (hops < 1 || hops > MOST_HOPS) {
            throw row.bad("hops", "is not from 1 to " + MOST_HOPS);
        }
        double loss = row.decimal("loss").doubleValue();
        if (loss < 0 || loss > 1) {
            throw row.bad("loss", "is not a share from 0 to 1; write 20% as 0.2");
        }
        return new Link((int) hops, loss);
    }

    private Stimulus stimulus(Row row) {
        SiteDevice device = device(row);
        Point point = device.point(row.required("point"));
        if (point == null) {
            List<String> names = device.points().stream().map(Point::name).toList();
            throw row.bad("point", "is not a point of " + device.name() + suggestion(row.text("point"), names));
        }
        if (point.role() != Point.Role.SENSOR && point.role() != Point.Role.EVENT) {
            throw row.bad("point", "has the role " + point.role() + "; only a sensor or an event takes a stimulus");
        }
        Value value = point.role() == Point.Role.SENSOR
                ? row.sample("value", point.type())
                : row.value("value", point.type());
        // A sensor may give no value of its point, but no frame can carry an overlong string.
        String objection = point.type() == Point.Type.STRING ? point.objectionTo(value) : null;
        if (objection != null) {
            throw new BadCell(objection);
        }
        List<String> expects = expectations.computeIfAbsent(row.text("expects"), this::rules);
        return new Stimulus((int) row.number(), atUs(row), device.name(), point.name(), value, expects);
    }

    private static long atUs(Row row) {
        BigDecimal ms = row.decimal("at_ms");
        try {
            return FileMapping.toMicros(WrittenDurations.ofMilliseconds(ms));
        } catch (BadCell outOfRange) {
            throw row.bad("at_ms", String.valueOf(outOfRange.getMessage()));
        }
    }

    private List<String> rules(String expects) {
        List<String> rules = new ArrayList<>();
        for (String name : expects.isEmpty() ? new String[0] : expects.split("\\s+", -1)) {
            String rule = ruleNames.get(name);
            if (rule == null) {
                throw new BadCell("expects names " + Names.quoted(name) + ", which is not a rule of the site"
                        + suggestion(name, ruleNames.keySet()));
            }
            rules.add(rule);
        }
        return List.copyOf(rules);
    }

    private SiteDevice device(Row row) {
        SiteDevice device = site.device(row.required("device"));
        if (device == null) {
            Iterable<String> names =
                    () -> site.devices().stream().map(SiteDevice::name).iterator();
            throw row.bad("device", "is not in the site" + suggestion(row.text("device"), names));
        }
        return device;
    }

    // Each one searches every name, and a table that belongs to another site has a mistake in each row.
    private String suggestion(String misspelt, Iterable<String> names) {
        return ++suggestions > MOST_SUGGESTIONS ? "" : Names.suggestion(misspelt, names);
    }
}
