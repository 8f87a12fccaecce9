/** Tests that show open bugs. */
@NullMarked
package org.rouse.knownbugs;

import org.jspecify.annotations.NullMarked;
