/** A disk on the virtual clock, with faults to inject. */
@NullMarked
package org.rouse.replication.disk.simulated;

import org.jspecify.annotations.NullMarked;
