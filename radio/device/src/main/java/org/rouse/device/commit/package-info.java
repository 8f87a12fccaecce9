/** The device's side of two-phase commit. It knows nothing of frames, of flash or of the radio's timers. */
@NullMarked
package org.rouse.device.commit;

import org.jspecify.annotations.NullMarked;
