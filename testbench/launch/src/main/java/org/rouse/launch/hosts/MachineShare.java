package org.rouse.launch.hosts;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.rouse.gateway.Protocol;
import org.rouse.record.FileRecorder;

/** What one machine is told on its command line. {@code data} must survive a restart, and {@code out} gets its record. */
public record MachineShare(
        Path scenario, Hosts hosts, Machine machine, Path credentials, Path data, Path out, boolean syncsFlash) {
    /** Returns when the run is over. {@code protocol} counts only on the runner, which tells the others. */
    public void play(Protocol protocol, Consumer<String> progress) throws IOException, InterruptedException {
        switch (machine.role()) {
            case RUNNER -> Conductor.play(this, protocol, progress);
            case COORDINATOR -> CoordinatorShare.play(this, progress);
            case CELLS -> CellsShare.play(this, progress);
        }
    }

    FileRecorder openRecorder() {
        return FileRecorder.open(out, machine.name());
    }
}
