/** Seeded histories of one room under faults, in which each rule's record is judged by what really happened in the room. */
@NullMarked
package org.rouse.simulation.rooms;

import org.jspecify.annotations.NullMarked;
