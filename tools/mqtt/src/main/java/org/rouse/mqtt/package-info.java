/** The bridge to an MQTT broker. It is an ordinary client of the API, and can do no more than its token. */
@NullMarked
package org.rouse.mqtt;

import org.jspecify.annotations.NullMarked;
