/** Real files. It is for shells, and no protocol class may use it. */
@NullMarked
package org.rouse.platform.files;

import org.jspecify.annotations.NullMarked;
