package org.rouse.exporter;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.rouse.bacnet.codec.WriteProperty;
import org.rouse.client.Transaction;

/**
 * The transaction of each write that has been sent and may still commit, as a file in one folder, so that a restarted server can settle it. The files are
 * not synced, since a request does not outlast a machine's boot. If the folder fails, writes go on without it. Only the server's loop uses it.
 */
final class UnsettledWrites {
    /** Release 0.4.1 began with a date. The request comes last, so a file that is cut short fits none. */
    private static final Pattern SAVED =
            Pattern.compile("(?s)(?:[0-9]{1,18} )?(\\S+) ([0-9]{1,9}) (\\w+)\n(.+)\n(\\p{XDigit}+)\n");

    private final Path folder;
    private final Consumer<String> log;
    private final Map<Transaction, Saved> saved = new LinkedHashMap<>();

    private record Saved(Path file, String request) {}

    UnsettledWrites(Path folder, Consumer<String> log) {
        this.folder = folder;
        this.log = log;
    }

    /** Takes over what an earlier process left. */
    void load() {
        try (Stream<Path> files = Files.exists(folder) ? Files.list(folder) : Stream.empty()) {
            for (Path file : files.toList()) {
                Matcher text = SAVED.matcher(Files.readString(file));
                if (text.matches()) {
                    Duration deadline = Duration.ofMillis(Long.parseLong(text.group(2)));
                    saved.put(
                            new Transaction(text.group(1), text.group(4), deadline, text.group(3)),
                            new Saved(file, text.group(5)));
                }
            }
        } catch (IOException failure) {
            complain(failure);
        }
    }

    List<Transaction> all() {
        return List.copyOf(saved.keySet());
    }

    /** Whether one of them was made of such a request. */
    boolean has(WriteProperty write) {
        String request = hex(write);
        return saved.values().stream().anyMatch(each -> each.request.equals(request));
    }

    /** Just before it is sent. */
    void add(WriteProperty write, Transaction transaction) {
        Path file = folder.resolve(transaction.key());
        saved.put(transaction, new Saved(file, hex(write)));
        try {
            Files.createDirectories(folder);
            Files.writeString(
                    file,
                    transaction.key() + " " + transaction.deadline().toMillis() + " " + transaction.priority() + "\n"
                            + transaction.lines() + "\n" + hex(write) + "\n");
        } catch (IOException failure) {
            complain(failure);
        }
    }

    void settled(Transaction transaction) {
        Saved over = saved.remove(transaction);
        try {
            if (over != null && Files.isDirectory(folder)) {
                Files.deleteIfExists(over.file);
            }
        } catch (IOException failure) {
            complain(failure);
        }
    }

    private void complain(IOException failure) {
        log.accept("The folder " + folder
                + " cannot be used, so a write from before a restart could commit after a later one: " + failure);
    }

    private static String hex(WriteProperty write) {
        return HexFormat.of().formatHex(write.encode().toByteArray());
    }
}
