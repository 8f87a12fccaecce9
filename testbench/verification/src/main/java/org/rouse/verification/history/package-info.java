/** A record, indexed by transaction, device and tuple. It judges nothing. */
@NullMarked
package org.rouse.verification.history;

import org.jspecify.annotations.NullMarked;
