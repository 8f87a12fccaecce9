/** Binds lines to the tuples that fit them. */
@NullMarked
package org.rouse.rules.matching;

import org.jspecify.annotations.NullMarked;
