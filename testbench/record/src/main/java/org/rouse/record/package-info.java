/** The record of a run. */
@NullMarked
package org.rouse.record;

import org.jspecify.annotations.NullMarked;
