/** Loading and checking a site folder. */
@NullMarked
package org.rouse.site;

import org.jspecify.annotations.NullMarked;
