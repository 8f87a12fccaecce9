/** The BACnet/IP client, and its use as an adapter for the gateway's proxy of wired equipment. */
@NullMarked
package org.rouse.bacnet.client;

import org.jspecify.annotations.NullMarked;
