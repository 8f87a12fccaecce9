/** A Java client for the HTTP API. */
@NullMarked
package org.rouse.client;

import org.jspecify.annotations.NullMarked;
