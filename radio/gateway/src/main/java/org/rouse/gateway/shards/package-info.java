/** The gateway's side of its sessions with shard leaders. */
@NullMarked
package org.rouse.gateway.shards;

import org.jspecify.annotations.NullMarked;
