/** The bytes of BACnet/IP, for the few services that Rouse uses. Values are parsed by their tags alone, so an unknown one spoils nothing. */
@NullMarked
package org.rouse.bacnet.codec;

import org.jspecify.annotations.NullMarked;
