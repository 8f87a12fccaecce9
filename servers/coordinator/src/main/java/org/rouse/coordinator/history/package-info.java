/** The audit trail: each replica's decisions on its own disk. */
@NullMarked
package org.rouse.coordinator.history;

import org.jspecify.annotations.NullMarked;
