/** Radio frames, byte by byte. */
@NullMarked
package org.rouse.wire;

import org.jspecify.annotations.NullMarked;
