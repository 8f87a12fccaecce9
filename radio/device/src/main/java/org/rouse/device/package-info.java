/** Device firmware. */
@NullMarked
package org.rouse.device;

import org.jspecify.annotations.NullMarked;
