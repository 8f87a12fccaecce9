/** One building: its bags, rules and transactions. */
@NullMarked
package org.rouse.shard;

import org.jspecify.annotations.NullMarked;
