/** One check for each promise. */
@NullMarked
package org.rouse.verification.checks;

import org.jspecify.annotations.NullMarked;
