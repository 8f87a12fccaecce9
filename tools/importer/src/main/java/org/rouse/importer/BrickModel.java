package org.rouse.importer;

import java.io.IOException;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.eclipse.rdf4j.model.BNode;
import org.eclipse.rdf4j.model.IRI;
import org.eclipse.rdf4j.model.Statement;
import org.eclipse.rdf4j.model.Value;
import org.eclipse.rdf4j.rio.RDFParseException;
import org.eclipse.rdf4j.rio.helpers.AbstractRDFHandler;
import org.eclipse.rdf4j.rio.helpers.BasicParserSettings;
import org.eclipse.rdf4j.rio.turtle.TurtleParser;
import org.rouse.site.Mistake;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteMistakes;

/** The statements of a Brick model. A relation is known by its local name, since Brick's namespace differs between versions, and holds in both directions. */
final class BrickModel extends AbstractRDFHandler {
    private static final Map<String, String> INVERSES = Map.of(
            "hasPoint",
            "isPointOf",
            "isPointOf",
            "hasPoint",
            "hasPart",
            "isPartOf",
            "isPartOf",
            "hasPart",
            "feeds",
            "isFedBy",
            "isFedBy",
            "feeds",
            "isLocationOf",
            "hasLocation");

    private static final Pattern WORD = Pattern.compile("[^:/#]+");

    private final Map<Value, Map<String, Set<Value>>> bySubject = new LinkedHashMap<>();

    private final Map<Value, String> longerNames = new HashMap<>();

    private BrickModel() {}

    /** It reads this one file, and follows no link in it. */
    static BrickModel read(Path file) throws IOException {
        BrickModel model = new BrickModel();
        try (Reader text = Files.newBufferedReader(file)) {
            text.mark(1);
            if (text.read() != '\uFEFF') {
                text.reset();
            }
            // Real models have names such as FLOW_AVG_%.
            new TurtleParser()
                    .set(BasicParserSettings.VERIFY_URI_SYNTAX, false)
                    .setRDFHandler(model)
                    .parse(text, "http://model.invalid/");
        } catch (CharacterCodingException notText) {
            throw new SiteMistakes(List.of(SiteFiles.unreadable(file.toString(), notText)));
        } catch (RDFParseException wrong) {
            throw mistake(file, wrong.getLineNumber(), "this is not Turtle: " + wrong.getMessage());
        } catch (StackOverflowError deep) {
            throw mistake(file, 0, "its brackets are nested too deeply");
        }
        model.tellNamesakesApart();
        return model;
    }

    /** Things with one local name get the part of their namespaces that differs, as in {@code AHU1-north}. */
    private void tellNamesakesApart() {
        Map<String, List<IRI>> byName = subjects()
                .flatMap(subject -> related(
                        subject,
                        "isPointOf",
                        "isPartOf",
                        "hasPart",
                        "feeds",
                        "isFedBy",
                        "hasLocation",
                        "isLocatedIn",
                        "locatedIn"))
                .filter(Value::isIRI)
                .map(IRI.class::cast)
                .distinct()
                .collect(Collectors.groupingBy(IRI::getLocalName));
        byName.values().stream().filter(namesakes -> namesakes.size() > 1).forEach(namesakes -> {
            List<String> first = words(namesakes.get(0));
            int shared = namesakes.stream()
                    .map(BrickModel::words)
                    .mapToInt(words -> Arrays.mismatch(words.toArray(), first.toArray()))
                    .filter(at -> at >= 0)
                    .min()
                    .orElse(0);
            namesakes.forEach(thing -> longerNames.put(
                    thing,
                    Stream.concat(
                                    Stream.of(thing.getLocalName()),
                                    words(thing).stream().skip(shared))
                            .collect(Collectors.joining("-"))));
        });
    }

    private static List<String> words(IRI thing) {
        return WORD.matcher(thing.getNamespace())
                .results()
                .map(MatchResult::group)
                .toList();
    }

    /** Its name, which no other piece of equipment or place has. */
    String ownName(Value thing) {
        return longerNames.getOrDefault(thing, name(thing));
    }

    @Override
    public void handleStatement(Statement statement) {
        String relation = statement.getPredicate().getLocalName();
        add(statement.getSubject(), relation, statement.getObject());
        Optional.ofNullable(INVERSES.get(relation))
                .ifPresent(inverse -> add(statement.getObject(), inverse, statement.getSubject()));
    }

    /** In the order of their names, as is all that this model gives. */
    Stream<Value> subjects() {
        return inOrder(bySubject.keySet().stream());
    }

    Stream<Value> related(Value subject, String... relations) {
        return inOrder(Stream.of(relations)
                .flatMap(relation ->
                        bySubject.getOrDefault(subject, Map.of()).getOrDefault(relation, Set.of()).stream()));
    }

    int pointCount(Value thing) {
        return bySubject
                .getOrDefault(thing, Map.of())
                .getOrDefault("hasPoint", Set.of())
                .size();
    }

    /** Their names, with spaces between. */
    String names(Value subject, String... relations) {
        return related(subject, relations).map(BrickModel::name).distinct().collect(Collectors.joining(" "));
    }

    /** Their names as one label, each of whose values a {@code where} can test. */
    String label(Value subject, String... relations) {
        return label(related(subject, relations));
    }

    String label(Stream<Value> values) {
        return values.map(this::ownName)
                .filter(name -> !name.isEmpty())
                .distinct()
                .collect(Collectors.joining(" | "));
    }

    static String name(Value value) {
        return value instanceof IRI iri ? iri.getLocalName() : value instanceof BNode ? "" : value.stringValue();
    }

    private static SiteMistakes mistake(Path file, long line, String cause) {
        return new SiteMistakes(List.of(new Mistake(file.toString(), Math.max(0, line), cause)));
    }

    private static Stream<Value> inOrder(Stream<Value> values) {
        return values.sorted(Comparator.comparing(BrickModel::name));
    }

    private void add(Value subject, String relation, Value object) {
        bySubject
                .computeIfAbsent(subject, first -> new HashMap<>())
                .computeIfAbsent(relation, first -> new LinkedHashSet<>())
                .add(object);
    }
}
