package org.rouse.launch.fleet;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.rouse.simulation.play.Slowness;

/**
 * Something that must be undone even if the runner is killed outright. A small shell waits for the end of its standard
 * input, which comes at {@link #close} or with the runner's death, and then undoes it.
 */
final class CleanupGuard implements AutoCloseable {
    private final Process shell;

    private CleanupGuard(String begin, String undo, String argument) {
        String script = "trap '' INT TERM HUP PIPE; " + begin + "; echo; read -r line; " + undo;
        try {
            shell = new ProcessBuilder("sh", "-c", script, "rouse-guardian", argument)
                    .redirectError(ProcessBuilder.Redirect.DISCARD)
                    .start();
            if (shell.getInputStream().read() < 0) {
                throw new IOException("it ended at once");
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot run sh, which a run needs for its signals", e);
        }
    }

    /** Stops a process with SIGSTOP. Left like that, it could never notice that its runner has gone. */
    static CleanupGuard pausing(long pid) {
        return new CleanupGuard("kill -STOP \"$1\"", "kill -CONT \"$1\"", Long.toString(pid));
    }

    /** Lets a process run for only its share of each period. */
    static CleanupGuard slowing(long pid) {
        String cycle = "while kill -STOP \"$1\"; do sleep %s; kill -CONT \"$1\"; sleep %s; done"
                .formatted((Slowness.PERIOD_US - Slowness.RUNS_US) / 1e6, Slowness.RUNS_US / 1e6);
        return new CleanupGuard("{ " + cycle + " & }", "kill -KILL $!; wait; kill -CONT \"$1\"", Long.toString(pid));
    }

    /** Deletes a folder that the runner made. The second try is for files that dying workers were still writing. */
    static CleanupGuard deleting(Path folder) {
        return new CleanupGuard(
                ":",
                "rm -rf -- \"$1\"; sleep 0.2; rm -rf -- \"$1\"",
                folder.toAbsolutePath().toString());
    }

    @Override
    public void close() {
        try {
            shell.getOutputStream().close();
            shell.onExit().join();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
