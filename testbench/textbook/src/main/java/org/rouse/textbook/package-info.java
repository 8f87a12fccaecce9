/** The textbook radio protocol: each device on its own. */
@NullMarked
package org.rouse.textbook;

import org.jspecify.annotations.NullMarked;
