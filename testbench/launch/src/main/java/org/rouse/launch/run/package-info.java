/** Playing a scenario in real time. */
@NullMarked
package org.rouse.launch.run;

import org.jspecify.annotations.NullMarked;
