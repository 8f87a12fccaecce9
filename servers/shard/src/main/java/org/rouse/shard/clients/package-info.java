/** Answers clients: transactions by key, reads, status and the stream of decisions. */
@NullMarked
package org.rouse.shard.clients;

import org.jspecify.annotations.NullMarked;
