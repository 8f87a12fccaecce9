/** Shows a cluster's points, health and alarms as one BACnet/IP device. */
@NullMarked
package org.rouse.exporter;

import org.jspecify.annotations.NullMarked;
