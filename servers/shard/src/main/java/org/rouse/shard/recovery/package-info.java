/** What a shard does for a backup, a restore and an operator's override. */
@NullMarked
package org.rouse.shard.recovery;

import org.jspecify.annotations.NullMarked;
