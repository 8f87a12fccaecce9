/** Traces: all that passes between firmware and its board, as bytes. docs/reference/traces.md gives the format. */
@NullMarked
package org.rouse.device.trace;

import org.jspecify.annotations.NullMarked;
