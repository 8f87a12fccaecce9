/** When the radio speaks and listens. These classes decide speed and charge, and never what is locked or applied. */
@NullMarked
package org.rouse.device.link;

import org.jspecify.annotations.NullMarked;
