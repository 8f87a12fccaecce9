/** Raft groups on a synced log. */
@NullMarked
package org.rouse.replication;

import org.jspecify.annotations.NullMarked;
