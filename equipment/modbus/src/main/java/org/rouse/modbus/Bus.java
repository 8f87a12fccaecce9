package org.rouse.modbus;

import java.util.List;
import java.util.function.Consumer;
import org.rouse.messages.proto.RegisterSpec.Table;

/** The connection to one piece of equipment. Each request gets exactly one reply, later, on the gateway's loop. */
public interface Bus {
    /** A word is a register's 16 bits, or a coil's one. */
    void read(Table table, int address, int count, Consumer<Reply> then);

    void write(Table table, int address, List<Integer> words, Consumer<Reply> then);

    void close();

    /** How a request ended. */
    sealed interface Reply {}

    record Done(List<Integer> words) implements Reply {}

    /** The equipment answered with an exception. One that is {@code busy} asks for the request again. */
    record Refused(String why, boolean busy) implements Reply {
        public Refused(String why) {
            this(why, false);
        }
    }

    /** A write may have happened or not. A connection that has broken gives this once, before another is made, and nothing of it is sent again. */
    record Unanswered(String why) implements Reply {}
}
