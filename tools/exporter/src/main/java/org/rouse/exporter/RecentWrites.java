package org.rouse.exporter;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.bacnet.codec.WriteProperty;
import org.rouse.client.Transaction;
import org.rouse.platform.Loop;

/**
 * The transaction of each write that a client may still repeat, as a file in one folder, so that a restarted server runs it under the same key. One that may
 * still commit is kept until it is settled. The files are not synced,
 * since a client gives up before a machine has booted. If the folder fails, writes go on without it. Only the server's loop uses it.
 */
final class RecentWrites {
    /** The request comes last, so a file that is cut short fits none. */
    private static final Pattern SAVED =
            Pattern.compile("(?s)([0-9]{1,18}) (\\S+) ([0-9]{1,9}) (\\w+)\n(.+)\n(\\p{XDigit}+)\n");

    private static final String UNSETTLED = "unsettled-";

    private final Path folder;
    private final Loop loop;
    private final Consumer<String> log;
    private final Map<String, Saved> byInvocation = new HashMap<>();
    /** Of those that were loaded, and have not been repeated since. */
    private final Map<String, Loop.Timer> expiries = new HashMap<>();

    private final Set<Transaction> unsettled = new LinkedHashSet<>();

    private record Saved(String request, Transaction transaction) {}

    RecentWrites(Path folder, Loop loop, Consumer<String> log) {
        this.folder = folder;
        this.loop = loop;
        this.log = log;
    }

    /** Takes over what an earlier process left. Only the wall clock can tell how old that is. */
    void load() {
        try (Stream<Path> files = Files.exists(folder) ? Files.list(folder) : Stream.empty()) {
            for (Path file : files.toList()) {
                Matcher text = SAVED.matcher(Files.readString(file));
                if (text.matches()) {
                    load(String.valueOf(file.getFileName()), text);
                }
            }
        } catch (IOException failure) {
            complain(failure);
        }
    }

    /** The transaction that this very request has been given, if any. */
    @Nullable
    Transaction recall(String invocation, WriteProperty write) {
        Saved saved = byInvocation.get(invocation);
        return saved != null && saved.request.equals(hex(write)) ? saved.transaction : null;
    }

    /** Those that have been sent and have no outcome, and all that an earlier process left. */
    List<Transaction> unsettled() {
        return List.copyOf(unsettled);
    }

    void settled(Transaction transaction) {
        unsettled.remove(transaction);
        try {
            if (Files.isDirectory(folder)) {
                Files.deleteIfExists(folder.resolve(UNSETTLED + transaction.key()));
            }
        } catch (IOException failure) {
            complain(failure);
        }
    }

    /** Just before it is sent. The invocation is null if its client is done with it. */
    void save(@Nullable String invocation, WriteProperty write, Transaction transaction) {
        unsettled.add(transaction);
        if (invocation != null) {
            cancelExpiry(invocation);
            byInvocation.put(invocation, new Saved(hex(write), transaction));
        }
        try {
            Files.writeString(
                    Files.createDirectories(folder)
                            .resolve(invocation != null ? invocation : UNSETTLED + transaction.key()),
                    loop.wallUs() + " " + transaction.key() + " "
                            + transaction.deadline().toMillis() + " " + transaction.priority() + "\n"
                            + transaction.lines() + "\n" + hex(write) + "\n");
        } catch (IOException failure) {
            complain(failure);
        }
    }

    void forget(String invocation) {
        cancelExpiry(invocation);
        try {
            Saved saved = byInvocation.remove(invocation);
            if (saved != null && unsettled.contains(saved.transaction)) {
                Files.move(
                        folder.resolve(invocation),
                        folder.resolve(UNSETTLED + saved.transaction.key()),
                        StandardCopyOption.REPLACE_EXISTING);
            } else if (saved != null) {
                Files.deleteIfExists(folder.resolve(invocation));
            }
        } catch (IOException failure) {
            complain(failure);
        }
    }

    private void load(String invocation, Matcher text) {
        Duration deadline = Duration.ofMillis(Long.parseLong(text.group(3)));
        Saved saved = new Saved(text.group(6), new Transaction(text.group(2), text.group(5), deadline, text.group(4)));
        unsettled.add(saved.transaction);
        byInvocation.put(invocation, saved);
        long leftUs = FrontEndWrites.REPEATS_WITHIN_US - Math.abs(loop.wallUs() - Long.parseLong(text.group(1)));
        if (leftUs <= 0) {
            forget(invocation);
        } else {
            expiries.put(invocation, loop.after(leftUs, () -> forget(invocation)));
        }
    }

    private void cancelExpiry(String invocation) {
        Loop.Timer expiry = expiries.remove(invocation);
        if (expiry != null) {
            expiry.cancel();
        }
    }

    private void complain(IOException failure) {
        log.accept("The folder " + folder
                + " cannot be used, so a write that is repeated after a restart would run again: " + failure);
    }

    private static String hex(WriteProperty write) {
        return HexFormat.of().formatHex(write.encode().toByteArray());
    }
}
