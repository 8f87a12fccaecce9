/**
 * A plain model of each output, which is fed commits and no deliveries, and the judges that set the plant's true moves and the true order
 * of events against it. It shares nothing with the checks that replay what each device was sent.
 */
@NullMarked
package org.rouse.verification.oracle;

import org.jspecify.annotations.NullMarked;
