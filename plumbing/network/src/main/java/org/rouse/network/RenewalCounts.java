package org.rouse.network;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** How often each certificate, or each cell's secret, has been renewed. The file has a count and a name on each line. */
final class RenewalCounts {
    private final Path file;
    private final SortedMap<String, Integer> counts = new TreeMap<>();

    RenewalCounts(Path file) throws IOException {
        this.file = file;
        for (String line : Files.exists(file) ? SecretFiles.read(file).lines().toList() : List.<String>of()) {
            String[] words = line.split(" ", 2);
            try {
                counts.put(words[1], Integer.parseUnsignedInt(words[0]));
            } catch (NumberFormatException | IndexOutOfBoundsException unreadable) {
                throw SecretFiles.damaged(file, new IOException("each line has a count and a name"));
            }
        }
    }

    int of(String name) {
        return counts.getOrDefault(name, 0);
    }

    /** The new count is on disk before anything is made with it. */
    void renew(String name) throws IOException {
        counts.merge(name, 1, Integer::sum);
        SecretFiles.write(
                file,
                counts.entrySet().stream()
                        .map(count -> count.getValue() + " " + count.getKey())
                        .collect(Collectors.joining("\n")));
    }
}
