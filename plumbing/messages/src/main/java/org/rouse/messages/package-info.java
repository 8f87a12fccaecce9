/** Messages between clients, coordinators and gateways. */
@NullMarked
package org.rouse.messages;

import org.jspecify.annotations.NullMarked;
