/** What a leader works out from its log alone: aggregates, settings, loops, and rules that only watch. */
@NullMarked
package org.rouse.shard.control;

import org.jspecify.annotations.NullMarked;
