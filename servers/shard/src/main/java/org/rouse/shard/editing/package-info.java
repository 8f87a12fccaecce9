/** Puts a new version of the site in force under live work. */
@NullMarked
package org.rouse.shard.editing;

import org.jspecify.annotations.NullMarked;
