/** What a leader notes as it works, for people to look at. Nothing in the protocol depends on it. */
@NullMarked
package org.rouse.shard.tracing;

import org.jspecify.annotations.NullMarked;
