/** Drives the transactions whose home this shard is, from their first binding to the delivery of their outcome. */
@NullMarked
package org.rouse.shard.home;

import org.jspecify.annotations.NullMarked;
