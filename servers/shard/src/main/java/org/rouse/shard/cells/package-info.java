/** A leader's sessions with the gateways. */
@NullMarked
package org.rouse.shard.cells;

import org.jspecify.annotations.NullMarked;
