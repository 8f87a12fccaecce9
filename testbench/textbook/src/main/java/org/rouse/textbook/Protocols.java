package org.rouse.textbook;

import java.util.List;
import org.rouse.gateway.Protocol;

/** The product's protocol, and the baseline that it is measured against. */
public final class Protocols {
    /** Wakes, prepares and tells each device on its own, all in parallel. */
    public static final Protocol TEXTBOOK = new Protocol("textbook", (loop, air, tuning) -> new Textbook(loop, air));

    private Protocols() {}

    public static List<Protocol> all() {
        return List.of(Protocol.WAKE_AWARE, TEXTBOOK);
    }

    public static Protocol named(String name) {
        return all().stream()
                .filter(protocol -> protocol.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("must be wake-aware or textbook, not '" + name + "'"));
    }
}
