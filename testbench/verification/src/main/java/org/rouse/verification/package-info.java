/** Checks a record against the promises. */
@NullMarked
package org.rouse.verification;

import org.jspecify.annotations.NullMarked;
