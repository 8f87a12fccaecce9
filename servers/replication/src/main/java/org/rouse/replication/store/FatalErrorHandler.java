package org.rouse.replication.store;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.rouse.replication.disk.Disk;

/** Stops all of a node's members at the first fatal error, and tells the host once. */
public final class FatalErrorHandler {
    private final AtomicBoolean halted = new AtomicBoolean();
    private final Consumer<String> fatal;

    public FatalErrorHandler(Consumer<String> fatal) {
        this.fatal = fatal;
    }

    public boolean isHalted() {
        return halted.get();
    }

    public void because(String message) {
        if (halted.compareAndSet(false, true)) {
            fatal.accept(message);
        }
    }

    Disk.Done unlessFailed(Disk disk, Runnable then) {
        return failure -> {
            if (failure == null) {
                then.run();
            } else {
                cannotWrite(disk, failure);
            }
        };
    }

    void cannotWrite(Disk disk, IOException failure) {
        because("Cannot write to " + disk + " (" + failure.getMessage() + "). This node has stopped, and promised"
                + " nothing that it had not written. Free some space or replace the disk, then start it again.");
    }

    void cannotRead(Disk disk, IOException failure) {
        because("Cannot read " + disk + ": " + failure.getMessage() + ". This node has stopped. If its groups have"
                + " other members, move the folder aside and start it again: it will copy their state.");
    }
}
