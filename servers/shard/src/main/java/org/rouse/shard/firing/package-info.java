/** Watches rules' matches, and starts a firing for each. */
@NullMarked
package org.rouse.shard.firing;

import org.jspecify.annotations.NullMarked;
