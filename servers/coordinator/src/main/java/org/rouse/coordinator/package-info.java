/** A coordinator node and the catalog. */
@NullMarked
package org.rouse.coordinator;

import org.jspecify.annotations.NullMarked;
