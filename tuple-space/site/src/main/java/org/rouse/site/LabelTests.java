package org.rouse.site;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rouse.rules.Names;
import org.rouse.rules.Spelling;
import org.rouse.rules.Where;

/** Judges a {@code where} as its author means it, however the labels were typed or a spreadsheet rewrote them. */
final class LabelTests {
    /** Shorter labels, such as "vav" and "cav", differ by one letter on purpose. */
    private static final int SHORTEST_MISSPELT = 5;

    private static final Pattern BAR = Pattern.compile("\\|");

    private final Inventory inventory;
    private final SiteFindings mistakes;
    private final SiteFindings warnings;
    private final boolean splitsAtBars;
    final PointLabels ofPoints;
    private final Map<String, String> meanings = new HashMap<>();
    private final Map<List<Where.Label>, Predicate<SiteDevice>> compiled = new HashMap<>();
    private final Map<String, Set<String>> valuesByLabel = new HashMap<>();
    private final Map<String, Set<String>> valuesByHeading = new HashMap<>();
    private final Map<Place, Predicate<SiteDevice>> places = new HashMap<>();

    private record Place(String file, int line, List<Where.Label> tests) {}

    LabelTests(Inventory inventory, SiteFindings mistakes, SiteFindings warnings, boolean splitsAtBars) {
        this.splitsAtBars = splitsAtBars;
        this.inventory = inventory;
        this.mistakes = mistakes;
        this.warnings = warnings;
        ofPoints = new PointLabels(inventory, this::has, mistakes, warnings);
    }

    /** Whether the device with this name passes. */
    Predicate<String> of(Where where, String file, int line) {
        if (!where.tests().isEmpty()) {
            // A device is told of as lacking a point only if it passes the other tests.
            compiled.put(
                    where.tests(),
                    places.computeIfAbsent(new Place(file, line, where.tests()), any -> where.tests().stream()
                            .sorted(Comparator.comparing(Where.Label::ofAPoint))
                            .map(test -> compile(test, file, line))
                            .reduce(Predicate::and)
                            .orElseThrow()));
        }
        return again(where);
    }

    /** The same, for a {@code where} that has been through {@link #of}. */
    Predicate<String> again(Where where) {
        Predicate<SiteDevice> passes = compiled.getOrDefault(where.tests(), device -> true);
        return name -> passes.test(requireNonNull(inventory.device(name)));
    }

    private Predicate<SiteDevice> compile(Where.Label test, String file, int line) {
        if (test.ofAPoint()) {
            return device -> ofPoints.passes(device, test, file, line);
        }
        String heading = heading(test.heading(), file, line);
        String wanted = meaning(test.text());
        if (inventory.labelHeadings().contains(heading) && !wanted.isEmpty()) {
            warnOfMisspelling(heading, wanted, test, file, line);
        }
        return device -> has(device.labels().getOrDefault(heading, ""), test.text()) == test.equal();
    }

    boolean has(String label, String value) {
        return valuesOf(label).contains(meaning(value));
    }

    /** What the whole cell means, and each of the values that bars separate in it. */
    private Set<String> valuesOf(String label) {
        return valuesByLabel.computeIfAbsent(label, cell -> Stream.concat(
                        Stream.of(cell), BAR.splitAsStream(cell).filter(part -> splitsAtBars && !part.isBlank()))
                .map(this::meaning)
                .collect(Collectors.toSet()));
    }

    // With !=, a misspelt heading would quietly select every device.
    String heading(String written, String file, int line) {
        List<String> fitting = inventory.labelHeadings().stream()
                .filter(heading -> Header.letters(heading).equals(Header.letters(written)))
                .toList();
        if (fitting.isEmpty()) {
            mistakes.add(
                    file,
                    line,
                    SiteFiles.DEVICES + " has no label column " + Names.quoted(written)
                            + Names.suggestion(written, inventory.labelHeadings()));
        } else if (fitting.size() > 1) {
            mistakes.stricter()
                    .add(
                            file,
                            line,
                            SiteFiles.DEVICES + " has the columns " + fitting + ", which read alike; rename one");
        }
        return fitting.size() == 1 ? fitting.get(0) : written;
    }

    private void warnOfMisspelling(String heading, String wanted, Where.Label test, String file, int line) {
        Set<String> labels = valuesByHeading.computeIfAbsent(heading, any -> inventory.devices().stream()
                .flatMap(device -> valuesOf(device.labels().getOrDefault(heading, "")).stream())
                .collect(Collectors.toSet()));
        if (inventory.labelHeadings().contains("brick_class")) {
            warnOfSpacedList(heading, wanted, test, file, line);
        }
        if (!labels.contains(wanted)) {
            warnings.add(file, line, "no device has " + Names.quoted(test.text()) + " as its " + heading);
        } else if (wanted.length() >= SHORTEST_MISSPELT) {
            labels.stream()
                    .filter(label -> !label.equals(wanted) && isSlipFor(label, wanted))
                    .sorted()
                    .findFirst()
                    .ifPresent(label -> warnings.add(
                            file,
                            line,
                            "some device has " + Names.quoted(label) + " as its " + heading
                                    + ", which does not count as " + Names.quoted(test.text())));
        }
    }

    /** Release 0.4.0 imported a Brick model's several values with only spaces between them. */
    private void warnOfSpacedList(String heading, String wanted, Where.Label test, String file, int line) {
        inventory.devices().stream()
                .map(device -> device.labels().getOrDefault(heading, ""))
                .filter(label -> label.contains(" ") && !valuesOf(label).contains(wanted))
                .filter(label -> valuesOf(label.replace(' ', '|')).contains(wanted))
                .findFirst()
                .ifPresent(label -> warnings.add(
                        file,
                        line,
                        "spaced " + heading,
                        () -> "some device has " + Names.quoted(label) + " as its " + heading
                                + ", which does not count as " + Names.quoted(test.text())
                                + "; if these are several values, write | between them"));
    }

    /** "ahu-north-2" and "ahu-north-b" are numbered on purpose, so a digit or a last letter that stands alone is no slip. */
    private static boolean isSlipFor(String label, String wanted) {
        return Names.isOneEditFrom(label, wanted)
                && label.replaceAll("\\D", "").equals(wanted.replaceAll("\\D", ""))
                && !label.replaceAll("[-_ ].$", "").equals(wanted.replaceAll("[-_ ].$", ""));
    }

    /** People vary a word's hyphens and full stop. A spreadsheet turns 03 into 3, 2.5 into 2,5, and true into TRUE or WAHR. */
    String meaning(String label) {
        return meanings.computeIfAbsent(label, text -> {
            String folded = Spelling.folded(Header.trimmed(text))
                    .replaceAll("(?<=\\p{L})[-_\\s]+(?=\\p{L})|\\s+", " ")
                    .replaceAll("(?<=.)[.,;:!]+$", "");
            if (folded.matches("[0-9]+([.,]0+)?")) {
                return folded.replaceAll("^0+(?=[0-9])|[.,]0+$", "");
            }
            Boolean truth = Row.spreadsheetTruth(folded);
            return truth != null ? truth.toString() : folded.replaceAll("^([0-9]+),([0-9]+)$", "$1.$2");
        });
    }
}
