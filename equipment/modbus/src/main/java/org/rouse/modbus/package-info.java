/** Modbus TCP, as an adapter for the gateway's proxy of wired equipment. */
@NullMarked
package org.rouse.modbus;

import org.jspecify.annotations.NullMarked;
