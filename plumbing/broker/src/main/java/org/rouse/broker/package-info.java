/** The connection to an MQTT broker, for the bridge and for gateways. */
@NullMarked
package org.rouse.broker;

import org.jspecify.annotations.NullMarked;
