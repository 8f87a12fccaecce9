package org.rouse.translator;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** TeaVM's output, to be edited. An edit that finds nothing to change fails, so none can go stale unseen. */
final class GeneratedCode {
    private final Path folder;
    private final Map<String, String> files = new TreeMap<>();

    GeneratedCode(Path folder) throws IOException {
        this.folder = folder;
        try (Stream<Path> all = Files.find(folder, Integer.MAX_VALUE, (path, kind) -> kind.isRegularFile())) {
            for (Path file : all.toList()) {
                files.put(folder.relativize(file).toString(), Files.readString(file));
            }
        }
    }

    String text(String file) {
        String text = files.get(file);
        if (text == null) {
            throw stale("wrote no " + file);
        }
        return text;
    }

    void write(String file, String text) {
        files.put(file, text);
    }

    /** The text must occur once. */
    void replace(String file, String old, String fresh) {
        String text = text(file);
        if (!text.contains(old) || text.indexOf(old) != text.lastIndexOf(old)) {
            throw stale("did not write '" + old + "' once in " + file);
        }
        write(file, text.replace(old, fresh));
    }

    /** Replaces each match. In a pattern, ^ and $ are the ends of a line. */
    void edit(String file, String pattern, String replacement) {
        Matcher matcher = compile(pattern).matcher(text(file));
        if (!matcher.find()) {
            throw stale("wrote nothing like '" + pattern + "' in " + file);
        }
        write(file, matcher.replaceAll(replacement));
    }

    void editAll(String pattern, Function<MatchResult, String> replacement) {
        if (findAll(pattern).isEmpty()) {
            throw stale("wrote nothing like '" + pattern + "'");
        }
        Pattern compiled = compile(pattern);
        files.replaceAll((file, text) -> compiled.matcher(text).replaceAll(replacement));
    }

    List<MatchResult> findAll(String pattern) {
        Pattern compiled = compile(pattern);
        return files.values().stream()
                .flatMap(text -> compiled.matcher(text).results())
                .toList();
    }

    /** Gives a function another body. Its parameters are {@code teavm_this_}, {@code teavm_local_1} and so on. */
    void rewrite(String file, String function, String body) {
        edit(file, "^(\\w[^;\\n]* " + function + "\\(.*\\{)$(?s:.*?)^}", "$1 " + Matcher.quoteReplacement(body) + " }");
    }

    void delete(String file, String function) {
        edit(file, "^\\w[^;\\n]* " + function + "\\(.*\\{$(?s:.*?)^}", "");
    }

    void save() throws IOException {
        for (Map.Entry<String, String> file : files.entrySet()) {
            Files.writeString(folder.resolve(file.getKey()), file.getValue());
        }
    }

    private static Pattern compile(String pattern) {
        return Pattern.compile(pattern, Pattern.MULTILINE);
    }

    private static IllegalStateException stale(String what) {
        return new IllegalStateException("TeaVM " + what + ". Each edit was made for the version in pom.xml.");
    }
}
