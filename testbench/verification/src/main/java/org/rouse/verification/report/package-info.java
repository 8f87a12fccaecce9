/** The figures of a run. */
@NullMarked
package org.rouse.verification.report;

import org.jspecify.annotations.NullMarked;
