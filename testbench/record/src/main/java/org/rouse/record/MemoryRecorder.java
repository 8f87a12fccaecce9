package org.rouse.record;

import java.util.ArrayList;
import java.util.List;

/** Keeps a part in memory. A simulation can give the same one to all its nodes, since they share a clock. */
public final class MemoryRecorder implements Recorder {
    private final List<RecordLine> lines = new ArrayList<>();

    @Override
    public synchronized void write(RecordLine line) {
        lines.add(line);
    }

    public synchronized List<RecordLine> lines() {
        return List.copyOf(lines);
    }

    @Override
    public void flush() {}

    @Override
    public void close() {}
}
