/** A short run of made-up shards, which gets a new process ready to lead real ones. */
@NullMarked
package org.rouse.shard.warmup;

import org.jspecify.annotations.NullMarked;
