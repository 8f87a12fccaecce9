/** What every part of a leader shares for one term: its order of work, its log and its links to other leaders. */
@NullMarked
package org.rouse.shard.leading;

import org.jspecify.annotations.NullMarked;
