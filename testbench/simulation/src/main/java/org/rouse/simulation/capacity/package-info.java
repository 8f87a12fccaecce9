/** Finds what a firing costs one shard, with gateways that have no radio and a log that has no disk. */
@NullMarked
package org.rouse.simulation.capacity;

import org.jspecify.annotations.NullMarked;
