/** Tuples, patterns and indexed bags. */
@NullMarked
package org.rouse.tuples;

import org.jspecify.annotations.NullMarked;
