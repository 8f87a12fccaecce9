/** Judges transactions, and the plant as it stands, by the site's interlocks. */
@NullMarked
package org.rouse.shard.interlock;

import org.jspecify.annotations.NullMarked;
