package org.rouse.modbus;

import java.util.List;
import java.util.function.Consumer;
import org.rouse.messages.proto.RegisterSpec.Table;
import org.rouse.platform.Loop;

/** Repeats a request while the equipment says that it is busy. Once closed, it sends nothing and passes on no reply. */
final class PatientBus implements Bus {
    private static final long PAUSE_US = 50_000;
    private static final long PATIENCE_US = 500_000;

    private final Bus bus;
    private final Loop loop;
    private boolean closed;

    PatientBus(Bus bus, Loop loop) {
        this.bus = bus;
        this.loop = loop;
    }

    @Override
    public void read(Table table, int address, int count, Consumer<Reply> then) {
        ask(reply -> bus.read(table, address, count, reply), loop.nowUs() + PATIENCE_US, then);
    }

    @Override
    public void write(Table table, int address, List<Integer> words, Consumer<Reply> then) {
        ask(reply -> bus.write(table, address, words, reply), loop.nowUs() + PATIENCE_US, then);
    }

    @Override
    public void close() {
        closed = true;
        bus.close();
    }

    private void ask(Consumer<Consumer<Reply>> request, long untilUs, Consumer<Reply> then) {
        if (closed) {
            return;
        }
        request.accept(reply -> {
            if (reply instanceof Refused refused && refused.busy() && loop.nowUs() < untilUs) {
                loop.after(PAUSE_US, () -> {
                    // The gateway may have hung in the pause, and a write may have outlived its lease.
                    if (loop.nowUs() < untilUs + PAUSE_US) {
                        ask(request, untilUs, then);
                    } else if (!closed) {
                        then.accept(reply);
                    }
                });
            } else if (!closed) {
                then.accept(reply);
            }
        });
    }
}
