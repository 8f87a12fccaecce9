package org.rouse.sequences;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Spelling;
import org.rouse.rules.SyntaxException;
import org.rouse.site.Mistake;
import org.rouse.site.Site;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteMistakes;

/** Finds and reads a site's test files, and gathers all their mistakes. */
final class ScriptReader {
    private static final int DEEPEST = 8;
    private static final int MOST_MIB = 16;

    private final TestNames names;
    private final StepReader steps;
    private final List<TestScript> scripts = new ArrayList<>();
    private final List<Mistake> mistakes = new ArrayList<>();
    private final Set<List<String>> titles = new HashSet<>();

    /** The test whose end has yet to come, and how many mistakes there were before it. */
    private @Nullable TestScript open;

    private int earlierMistakes;

    private ScriptReader(Site site) {
        names = new TestNames(site);
        steps = new StepReader(names);
    }

    /** Throws {@link SiteMistakes}, also if there is no test. */
    static List<TestScript> read(Path folder, Site site) {
        ScriptReader reader = new ScriptReader(site);
        try (Stream<Path> paths = Files.walk(folder, DEEPEST, FileVisitOption.FOLLOW_LINKS)) {
            paths.filter(path -> !Files.isDirectory(path))
                    .sorted()
                    .forEach(path -> reader.consider(folder.relativize(path).toString(), path));
        } catch (IOException | UncheckedIOException e) {
            reader.mistakes.add(new Mistake(folder.toString(), 0, "it cannot be read: " + e.getMessage()));
        }
        if (reader.mistakes.isEmpty() && reader.scripts.isEmpty()) {
            reader.mistakes.add(new Mistake(folder.toString(), 0, "it has no tests; write one in rules/NAME.test"));
        }
        if (!reader.mistakes.isEmpty()) {
            throw new SiteMistakes(reader.mistakes);
        }
        return reader.scripts;
    }

    private void consider(String file, Path path) {
        String lower = file.toLowerCase(Locale.ROOT);
        if (lower.matches("(.*/)?([.#]|__macosx/).*")) {
            return;
        }
        if (lower.matches(".*\\.(tests|tests?\\.(txt|rtf))")) {
            mistakes.add(new Mistake(file, 0, "tests are read only from NAME.test; rename this file"));
        } else if (lower.endsWith(".test")) {
            try {
                if (Files.size(path) > MOST_MIB << 20) {
                    mistakes.add(new Mistake(file, 0, "a test file takes at most " + MOST_MIB + " MiB; split it"));
                } else {
                    readFile(file, Files.readString(path));
                }
            } catch (IOException e) {
                mistakes.add(SiteFiles.unreadable(file, e));
            }
        }
    }

    private void readFile(String file, String text) {
        List<String> lines = Spelling.composed(text).lines().toList();
        for (int number = 1; number <= lines.size(); number++) {
            try {
                readLine(file, number, bare(lines.get(number - 1)));
            } catch (IllegalArgumentException e) {
                mistakes.add(new Mistake(
                        file,
                        number,
                        e instanceof SyntaxException syntax ? syntax.problem() : String.valueOf(e.getMessage())));
            }
        }
        requireEnded();
    }

    private void readLine(String file, int number, String line) {
        if (line.isEmpty()) {
            return;
        }
        StepReader.Words words = StepReader.Words.of(line);
        if (words.first().equals("test") || open == null) {
            requireEnded();
            names.buildings.clear();
            earlierMistakes = mistakes.size();
            // The lines below are checked even if this one is wrong.
            open = new TestScript(file, number, "", new ArrayList<>(), new TreeSet<>());
            if (!words.first().equals("test")) {
                throw new IllegalArgumentException("a test begins with a line such as: test \"smoke stops the fan\"");
            }
            open = new TestScript(file, number, StepReader.unquoted(words.rest()), open.steps(), open.buildings());
            if (!titles.add(List.of(file, open.name()))) {
                throw new IllegalArgumentException("this file has another test of this name; rename one");
            }
        } else if (line.equals("end")) {
            end(open);
        } else {
            open.steps().add(new TestScript.Written(number, line, steps.read(line)));
        }
    }

    private void end(TestScript script) {
        open = null;
        script.buildings().addAll(names.buildings);
        scripts.add(script);
        if (mistakes.size() == earlierMistakes
                && script.steps().stream().noneMatch(each -> each.step() instanceof TestStep.Expect)) {
            mistakes.add(
                    new Mistake(script.file(), script.line(), "this test has no expect line, so it could never fail"));
        }
    }

    private void requireEnded() {
        if (open != null && !open.name().isEmpty()) {
            mistakes.add(new Mistake(open.file(), open.line(), "this test has no end line"));
        }
        open = null;
    }

    /** Without its comment, and with plain spaces outside its strings. */
    private static String bare(String line) {
        StringBuilder bare = new StringBuilder();
        boolean isQuoted = false;
        boolean isEscaped = false;
        for (int index = 0; index < line.length() && (isQuoted || line.charAt(index) != '#'); index++) {
            char next = line.charAt(index);
            boolean isSpace = Character.isWhitespace(next) || Character.isSpaceChar(next) || next == '\uFEFF';
            bare.append(isSpace && !isQuoted ? ' ' : next);
            isQuoted ^= next == '"' && !isEscaped;
            isEscaped = next == '\\' && !isEscaped;
        }
        return bare.toString().strip();
    }
}
