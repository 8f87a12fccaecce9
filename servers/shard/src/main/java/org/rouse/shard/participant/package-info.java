/** A shard's part in a transaction, whichever shard is its home: binding, holding, and the votes of its devices. */
@NullMarked
package org.rouse.shard.participant;

import org.jspecify.annotations.NullMarked;
