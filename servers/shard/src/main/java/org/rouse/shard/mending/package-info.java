/** What a shard does for a backup, a restore and an operator's override. */
@NullMarked
package org.rouse.shard.mending;

import org.jspecify.annotations.NullMarked;
