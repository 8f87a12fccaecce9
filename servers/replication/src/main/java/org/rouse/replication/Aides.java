package org.rouse.replication;

import java.util.concurrent.Executor;
import org.rouse.platform.Loop;

/**
 * What works for a node's members beside their own loops.
 *
 * @param standIn a loop that nothing keeps busy, which speaks for the members whose own loops are
 * @param background encodes snapshots
 */
public record Aides(Loop standIn, Executor background) {}
