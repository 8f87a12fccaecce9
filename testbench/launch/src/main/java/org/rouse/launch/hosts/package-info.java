/** Playing a scenario on separate machines, each of which starts its own share. */
@NullMarked
package org.rouse.launch.hosts;

import org.jspecify.annotations.NullMarked;
