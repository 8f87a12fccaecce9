package org.rouse.checks.planted;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * One safety rule, and the edit that removes it. In a file, blank lines part the bugs:
 *
 * <pre>
 * # The rule.
 * bug     its-name
 * in      shard.participant.VoteCounter
 * find    text that occurs once, however it is wrapped
 * put     what takes its place, if anything; more pairs may follow, also under another in
 * caught  shard.FiringTest#method, or a whole class; more may follow
 * </pre>
 */
record Bug(String name, List<Edit> edits, List<TestName> catchers) {
    record Edit(JavaClass target, String find, String put) {}

    static List<Bug> read(Path file) throws IOException {
        List<Bug> bugs = new ArrayList<>();
        for (String paragraph : Files.readString(file).strip().split("\n\\s*\n", -1)) {
            List<String> names = values(paragraph, "bug");
            List<JavaClass> targets = targetOfEachFind(paragraph);
            List<String> finds = values(paragraph, "find");
            List<String> puts = values(paragraph, "put");
            List<String> catchers = values(paragraph, "caught");
            if (names.size() != 1
                    || targets.size() != finds.size()
                    || finds.isEmpty()
                    || finds.size() != puts.size()
                    || catchers.isEmpty()) {
                throw new IOException(
                        file + ": this needs one bug, an in above each find, a put for each find, and a caught:\n"
                                + paragraph);
            }
            List<Edit> edits = new ArrayList<>();
            for (int index = 0; index < finds.size(); index++) {
                edits.add(new Edit(targets.get(index), finds.get(index), puts.get(index)));
            }
            bugs.add(new Bug(
                    names.get(0), edits, catchers.stream().map(TestName::parse).toList()));
        }
        return bugs;
    }

    private static List<JavaClass> targetOfEachFind(String paragraph) {
        List<JavaClass> targets = new ArrayList<>();
        for (String section : paragraph.split("\n(?=in )", -1)) {
            for (String target : values(section, "in")) {
                values(section, "find").forEach(find -> targets.add(new JavaClass(target)));
            }
        }
        return targets;
    }

    List<JavaClass> targets() {
        return edits.stream().map(Edit::target).distinct().toList();
    }

    /** The target's source with the bug in it. */
    String plant(JavaClass target) throws IOException {
        String source = Files.readString(target.source());
        for (Edit edit :
                edits.stream().filter(each -> each.target().equals(target)).toList()) {
            Matcher found = Pattern.compile(edit.find()
                            .replaceAll("\\s", "")
                            .chars()
                            .mapToObj(letter -> Pattern.quote(Character.toString(letter)))
                            .collect(Collectors.joining("\\s*")))
                    .matcher(source);
            long times = found.results().count();
            if (times != 1) {
                throw new IOException(target.source() + " has this " + times + " times, not once: " + edit.find());
            }
            source = found.replaceFirst(Matcher.quoteReplacement(edit.put()));
        }
        return source;
    }

    private static List<String> values(String paragraph, String keyword) {
        return paragraph
                .lines()
                .filter(line -> line.equals(keyword) || line.startsWith(keyword + " "))
                .map(line -> line.substring(keyword.length()).strip())
                .toList();
    }
}
