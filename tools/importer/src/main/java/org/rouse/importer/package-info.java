/** Turns what other tools know of a building into a site's tables. */
@NullMarked
package org.rouse.importer;

import org.jspecify.annotations.NullMarked;
