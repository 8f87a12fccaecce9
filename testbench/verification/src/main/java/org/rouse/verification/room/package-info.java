/** When each rule's lines really held, worked out from what the hardware and the commits did. It asks no shard and uses no matcher. */
@NullMarked
package org.rouse.verification.room;

import org.jspecify.annotations.NullMarked;
