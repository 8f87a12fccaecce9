package org.rouse.hardware;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.rouse.device.DevicePoint;
import org.rouse.device.Provisioning;
import org.rouse.device.flash.Journal;
import org.rouse.device.memory.Change;
import org.rouse.device.memory.Memory;
import org.rouse.device.memory.StoredTuple;
import org.rouse.tuples.Value;
import org.rouse.wire.CellSecret;
import org.rouse.wire.Downlink;

/**
 * What a journal promises, with no flash in it: a boot finds the state after some whole turn, and never one from before the last
 * turn that was confirmed, or that a boot has acted on. The state is a list of notes and a count, which stands for the counts of frames and only rises.
 */
final class JournalModel {
    static final Provisioning DEVICE = new Provisioning(
            "lab/notes",
            1,
            List.of(new DevicePoint("note", DevicePoint.Role.SLOT, DevicePoint.Type.STRING, null, null, null, 0)),
            10_000_000,
            true,
            6,
            new CellSecret(new byte[16]).keysOf(1));

    /** With their ids, notes fill two pages of checkpoint nearly to the brim. */
    static final int FULL_BYTES = 8_000;

    private static final int SNAPSHOT_BYTES = 4_800;
    private static final int BESIDE_A_NOTE_BYTES = 8;

    private record State(long count, List<Value> notes) {}

    private final List<State> possible;
    private final int mostBytes;
    private State now = new State(0, List.of());
    private long newestCount;
    private int unconfirmed;

    /** The notes grow to about so many bytes. */
    JournalModel(int mostBytes) {
        this.mostBytes = mostBytes;
        possible = new ArrayList<>(List.of(now));
    }

    JournalModel(JournalModel other) {
        mostBytes = other.mostBytes;
        possible = new ArrayList<>(other.possible);
        newestCount = other.newestCount;
    }

    int bytes() {
        return bytes(now.notes);
    }

    boolean isConfirmed() {
        return unconfirmed == 0;
    }

    void booted(Journal journal) {
        Memory memory = journal.memory();
        now = new State(
                memory.link().reservedCount(),
                memory.bag().of(0).stream().map(StoredTuple::value).toList());
        if (!possible.contains(now)) {
            throw new AssertionError("a boot found count " + now.count + " with " + now.notes.size()
                    + " notes, which is none of the states from count " + possible.get(0).count + " on");
        }
        unconfirmed = 0;
        long found = now.count;
        journal.afterWrites(() -> possible.removeIf(earlier -> earlier.count < found));
    }

    /** One turn, which is mostly as short as a vote's, but can be longer than a page. */
    void randomTurn(Journal journal, RandomGenerator random) {
        List<Value> notes = new ArrayList<>(now.notes);
        if (random.nextInt(mostBytes == FULL_BYTES ? 600 : 60) == 0) {
            notes.clear();
            List<Downlink.Held> snapshot = new ArrayList<>();
            int room = Math.min(mostBytes, random.nextBoolean() ? SNAPSHOT_BYTES : random.nextInt(SNAPSHOT_BYTES));
            for (String note = note(random); bytes(notes) + note.length() < room; note = note(random)) {
                snapshot.add(new Downlink.Held(0, notes.size(), Value.of(note)));
                notes.add(Value.of(note));
            }
            journal.write(new Change.Joined(7, 1, 1, snapshot));
        }
        String note = note(random);
        if (bytes(notes) + note.length() < mostBytes) {
            journal.write(new Change.Kept(0, new StoredTuple(notes.size(), Value.of(note), 0), false));
            notes.add(Value.of(note));
        }
        for (int filler = random.nextInt(random.nextInt(8) == 0 ? 300 : 8); filler > 0; filler--) {
            journal.write(new Change.Spent(random.nextInt(300)));
        }
        endTurn(journal, notes);
    }

    void shortTurn(Journal journal) {
        endTurn(journal, now.notes);
    }

    private void endTurn(Journal journal, List<Value> notes) {
        State state = new State(++newestCount, notes);
        now = state;
        possible.add(state);
        unconfirmed++;
        journal.write(new Change.Reserved(state.count));
        journal.afterWrites(() -> {
            possible.removeIf(earlier -> earlier.count < state.count);
            unconfirmed--;
        });
        journal.flush();
    }

    private static String note(RandomGenerator random) {
        return (random.nextInt(4) == 0 ? "\0" : "n").repeat(random.nextInt(1, 89));
    }

    private static int bytes(List<Value> notes) {
        int bytes = 0;
        for (Value note : notes) {
            bytes += ((Value.Text) note).text().length() + BESIDE_A_NOTE_BYTES;
        }
        return bytes;
    }
}
