package org.rouse.replication;

import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.rouse.platform.Loop;

/**
 * What works for a node's members beside their own loops.
 *
 * @param standIn a loop that nothing keeps busy, which watches the other nodes for the members
 * @param background encodes snapshots
 * @param reluctant whether this node would rather that another won the next election; asked from any thread
 */
public record MemberServices(Loop standIn, Executor background, BooleanSupplier reluctant) {
    public MemberServices(Loop standIn, Executor background) {
        this(standIn, background, () -> false);
    }
}
