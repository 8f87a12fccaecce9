/** The lists that the console shows. */
@NullMarked
package org.rouse.shard.inspect;

import org.jspecify.annotations.NullMarked;
