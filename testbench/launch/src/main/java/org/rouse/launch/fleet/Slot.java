package org.rouse.launch.fleet;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.rouse.launch.proto.Briefing;
import org.rouse.launch.proto.Impairment;
import org.rouse.launch.proto.Job;
import org.rouse.launch.proto.Order;
import org.rouse.launch.proto.Report;
import org.rouse.scenario.Fault;

/**
 * One job of a fleet, through all the lives of its process. Faults may overlap, so the process follows the set of those
 * in force: it is dead during any kill, stop, wipe or rollback, and a life that begins during another fault starts
 * that way. Any thread may call it.
 */
public final class Slot {
    private static final Set<Fault.Action> DEADLY =
            EnumSet.of(Fault.Action.KILL, Fault.Action.STOP, Fault.Action.WIPE, Fault.Action.ROLLBACK);

    private final Briefing briefing;
    private final List<String> command;
    private final Path log;
    private final DataFolder data;
    private final Fleet.Listener listener;
    private final Set<Fault.Action> inForce = EnumSet.noneOf(Fault.Action.class);
    private final Set<String> linesDown = new TreeSet<>();
    private Child child;
    private Brake brake = Brake.OFF;
    private @Nullable CleanupGuard braking;
    private boolean closed;

    private enum Brake {
        OFF,
        SLOWED,
        PAUSED
    }

    Slot(Briefing briefing, List<String> command, Path log, Fleet.Listener listener) throws IOException {
        this.briefing = briefing;
        this.command = command;
        this.log = log;
        this.listener = listener;
        data = new DataFolder(Path.of(briefing.getDataFolder()));
        child = spawn();
    }

    public Job job() {
        return briefing.getJob();
    }

    public Path log() {
        return log;
    }

    public synchronized long pid() {
        return child.pid();
    }

    /** Whether it has started, and no fault is in force. */
    public synchronized boolean isWell() {
        return inForce.isEmpty() && child.isServing();
    }

    public synchronized CompletableFuture<Void> ready() {
        return child.ready();
    }

    public synchronized void tell(Order.Builder order) {
        child.tell(order);
    }

    public synchronized CompletableFuture<Report> ask(Order.Builder order) {
        return child.ask(order);
    }

    public synchronized void fault(Fault.Action action, boolean begins) {
        if (closed) {
            return;
        }
        boolean wasDead = isDead();
        if (begins) {
            inForce.add(action);
        } else {
            inForce.remove(action);
        }
        try {
            if (action == Fault.Action.STOP && begins) {
                child.stop();
            } else if (DEADLY.contains(action) && begins) {
                child.kill();
            } else if (DEADLY.contains(action)) {
                child.kill();
                child.awaitEnd();
                changeDisk(action);
            } else if (!wasDead) {
                child.tell(Order.newBuilder().setImpair(impairment()));
            }
            if (wasDead && !isDead()) {
                child = spawn();
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot bring " + job().getName() + " back after " + action, e);
        }
        followBrakes();
    }

    /** Only coordinators play a cut line, since each message has one at an end. */
    public synchronized void cutLine(String line, boolean begins) {
        if (begins) {
            linesDown.add(line);
        } else {
            linesDown.remove(line);
        }
        if (!closed && !isDead()) {
            child.tell(Order.newBuilder().setImpair(impairment()));
        }
    }

    /** Starts it again after it has died by itself, or by another's hand. */
    public synchronized void restart() {
        fault(Fault.Action.KILL, true);
        fault(Fault.Action.KILL, false);
    }

    /** Keeps the disk as it is now, for a later rollback. The process stands still for the moment that this takes. */
    public synchronized void keepDisk() {
        setBrake(isDead() ? Brake.OFF : Brake.PAUSED);
        try {
            data.keep();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot keep the disk of " + job().getName() + " for a rollback", e);
        } finally {
            followBrakes();
        }
    }

    synchronized void kill() {
        closed = true;
        child.kill();
        setBrake(Brake.OFF);
    }

    synchronized void awaitEnd() {
        child.awaitEnd();
    }

    private boolean isDead() {
        return inForce.stream().anyMatch(DEADLY::contains);
    }

    private void changeDisk(Fault.Action action) throws IOException {
        if (action == Fault.Action.WIPE) {
            data.wipe();
        } else if (action == Fault.Action.ROLLBACK) {
            data.rollBack();
        }
    }

    private void followBrakes() {
        if (isDead()) {
            setBrake(Brake.OFF);
        } else if (inForce.contains(Fault.Action.PAUSE)) {
            setBrake(Brake.PAUSED);
        } else {
            setBrake(inForce.contains(Fault.Action.SLOW) ? Brake.SLOWED : Brake.OFF);
        }
    }

    private void setBrake(Brake wanted) {
        if (wanted == brake) {
            return;
        }
        if (braking != null) {
            braking.close();
        }
        brake = wanted;
        braking = switch (wanted) {
            case OFF -> null;
            case SLOWED -> CleanupGuard.slowing(child.pid());
            case PAUSED -> CleanupGuard.pausing(child.pid());
        };
    }

    private Impairment impairment() {
        return Impairment.newBuilder()
                .setIsolated(inForce.contains(Fault.Action.ISOLATE))
                .setCutFromGateways(inForce.contains(Fault.Action.CUT))
                .addAllLinesDown(linesDown)
                .setSlowDisk(inForce.contains(Fault.Action.SLOW_DISK))
                .build();
    }

    private Child spawn() throws IOException {
        Briefing now = briefing.toBuilder().setImpairment(impairment()).build();
        return new Child(command, log, now, report -> listener.heard(this, report), code -> listener.died(this, code));
    }
}
