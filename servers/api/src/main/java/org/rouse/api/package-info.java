/** The HTTP API. */
@NullMarked
package org.rouse.api;

import org.jspecify.annotations.NullMarked;
