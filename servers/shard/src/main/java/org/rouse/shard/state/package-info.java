/** What a shard's log adds up to. Applying a fact is simple, and the same on every replica and in every release. */
@NullMarked
package org.rouse.shard.state;

import org.jspecify.annotations.NullMarked;
