/** Measures the links between nodes, and goes round those that are cut. */
@NullMarked
package org.rouse.platform.mesh;

import org.jspecify.annotations.NullMarked;
