/** What the image has in place of other classes, which {@code StandIns} lists, and of some instructions. */
@NullMarked
package org.rouse.translator.standins;

import org.jspecify.annotations.NullMarked;
