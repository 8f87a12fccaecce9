package org.rouse.replication;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/** Numbers its proposals within each term, and checks every promise of {@link Replica} against the history. */
final class CheckingMachine implements Replica.Machine {
    private static final int HEAD_BYTES = 16;

    private final String node;
    private final AppliedHistory history;
    private final int snapshotBytes;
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
    }

    @Override
    public Supplier<List<byte[]>> snapshot() {
        ByteBuffer head = ByteBuffer.allocate(28).putInt(count).putLong(digest);
        List<byte[]> chunks =
                List.of(head.putLong(lastTerm).putLong(lastNumber).array(), new byte[0], filler(snapshotBytes, count));
        return () -> chunks;
    }

    @Override
    public void restore(List<byte[]> snapshot) {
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
