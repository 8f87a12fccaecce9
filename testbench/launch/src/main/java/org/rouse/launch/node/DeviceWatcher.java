package org.rouse.launch.node;

import java.util.function.Consumer;
import org.rouse.record.DeviceLine;
import org.rouse.record.RecordLine;
import org.rouse.record.Recorder;

/** Passes on what devices do as they do it, and keeps no record. */
public record DeviceWatcher(Consumer<DeviceLine> watcher) implements Recorder {
    @Override
    public void write(RecordLine line) {
        if (line instanceof DeviceLine event) {
            watcher.accept(event);
        }
    }

    @Override
    public void flush() {}

    @Override
    public void close() {}
}
