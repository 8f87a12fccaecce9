/** All that bears on each output, and the one {@link org.rouse.shard.outputs.Judge} of commands to them. Nothing here changes any state. */
@NullMarked
package org.rouse.shard.outputs;

import org.jspecify.annotations.NullMarked;
