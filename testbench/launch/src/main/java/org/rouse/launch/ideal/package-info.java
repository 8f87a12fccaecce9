/** Real coordinators under the load of cells that lose nothing, which cost a tenth of simulated devices and so reach higher rates. */
@NullMarked
package org.rouse.launch.ideal;

import org.jspecify.annotations.NullMarked;
