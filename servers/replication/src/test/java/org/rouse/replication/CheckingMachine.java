package org.rouse.replication;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.rouse.replication.store.SharedFile;

/** Numbers its proposals within each term, and checks every promise of {@link Replica} against the history. */
final class CheckingMachine implements Replica.Machine {
    private static final int HEAD_BYTES = 16;
    private static final int ENTRIES_A_FILE = 25;
    static final int FILES_KEPT = 12;

    private final String node;
    private final AppliedHistory history;
    private final int snapshotBytes;
    private final ArrayDeque<SharedFile> files = new ArrayDeque<>();
    long leadingTerm;
    int count;
    int restores;
    long digest;
    private long proposed;
    private long lastTerm;
    private long lastNumber;

    CheckingMachine(String node, AppliedHistory history, int snapshotBytes) {
        this.node = node;
        this.history = history;
        this.snapshotBytes = snapshotBytes;
    }

    void propose(Replica replica, int bytes) {
        byte[] entry = filler(HEAD_BYTES + bytes, ++proposed);
        ByteBuffer.wrap(entry).putLong(leadingTerm).putLong(proposed);
        replica.propose(leadingTerm, entry);
    }

    @Override
    public void apply(long index, long term, byte[] entry) {
        ByteBuffer head = ByteBuffer.wrap(entry);
        long proposedIn = head.getLong();
        long number = head.getLong();
        history.require(proposedIn == term, "an entry of term " + proposedIn + " was applied in " + term);
        history.require(term >= lastTerm, "term " + term + " came after " + lastTerm);
        history.require(number == (term == lastTerm ? lastNumber + 1 : 1), "a gap before " + term + "." + number);
        history.require(leadingTerm == 0 || leadingTerm == term, node + " was not told that it had stopped leading");
        byte[] expected = filler(entry.length, number);
        history.require(
                Arrays.equals(entry, HEAD_BYTES, entry.length, expected, HEAD_BYTES, entry.length),
                "entry " + index + " is garbled");
        lastTerm = term;
        lastNumber = number;
        digest = digest * 31 + Arrays.hashCode(entry);
        history.applied(node, count++, new AppliedHistory.Applied(index, term, digest));
        if (count % ENTRIES_A_FILE == 0) {
            files.add(SharedFile.of(file(count / ENTRIES_A_FILE)));
            if (files.size() > FILES_KEPT) {
                files.remove();
            }
            checkFiles();
        }
    }

    @Override
    public Supplier<MachineImage> snapshot() {
        ByteBuffer head = ByteBuffer.allocate(28).putInt(count).putLong(digest);
        List<byte[]> chunks =
                List.of(head.putLong(lastTerm).putLong(lastNumber).array(), new byte[0], filler(snapshotBytes, count));
        MachineImage image =
                new MachineImage(chunks.stream().map(ByteString::copyFrom).toList(), List.copyOf(files));
        return () -> image;
    }

    @Override
    public void restore(MachineImage image) {
        List<byte[]> snapshot =
                image.chunks().stream().map(ByteString::toByteArray).toList();
        history.require(leadingTerm == 0, node + " was restored while it led");
        ByteBuffer head = ByteBuffer.wrap(snapshot.get(0));
        restores++;
        count = head.getInt();
        digest = head.getLong();
        lastTerm = head.getLong();
        lastNumber = head.getLong();
        history.require(
                snapshot.size() == 3 && Arrays.equals(snapshot.get(2), filler(snapshotBytes, count)),
                "a snapshot is garbled");
        files.clear();
        files.addAll(image.files());
        checkFiles();
    }

    private void checkFiles() {
        int number = count / ENTRIES_A_FILE;
        history.require(files.size() == Math.min(number, FILES_KEPT), node + " has " + files.size() + " files");
        number -= files.size();
        for (SharedFile file : files) {
            ByteString expected = file(++number);
            int from = count * 37 % expected.size();
            try {
                history.require(
                        file.read(0, from)
                                .concat(file.read(from, file.sizeBytes() - from))
                                .equals(expected),
                        "file " + number + " is garbled at " + node);
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        }
    }

    /** Some take several blocks of the disk, and some are equal. */
    private static ByteString file(int number) {
        return ByteString.copyFrom(number % 5 == 0 ? filler(700, 0) : filler(number % 7 == 0 ? 9_000 : 600, number));
    }

    @Override
    public void startedLeading(long term) {
        history.require(leadingTerm == 0, node + " started leading twice");
        history.startedLeading(node, term, count);
        leadingTerm = term;
        proposed = 0;
    }

    @Override
    public void stoppedLeading() {
        history.require(leadingTerm != 0, node + " stopped leading twice");
        leadingTerm = 0;
    }

    private static byte[] filler(int length, long seed) {
        byte[] bytes = new byte[length];
        for (int at = 0; at < length; at += 7) {
            bytes[at] = (byte) (seed + at);
        }
        return bytes;
    }
}
