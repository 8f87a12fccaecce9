/** Keeps what rules and clients cost each device within its battery allowance. */
@NullMarked
package org.rouse.shard.battery;

import org.jspecify.annotations.NullMarked;
