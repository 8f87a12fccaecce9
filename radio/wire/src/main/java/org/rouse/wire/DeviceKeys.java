package org.rouse.wire;

import javax.crypto.SecretKey;

/**
 * The secrets that a device is installed with.
 *
 * @param device shared by this device and its cell's gateways alone
 * @param cell shared by the whole cell, which hides frames that address many devices, and proves nothing of their sender
 */
public record DeviceKeys(SecretKey device, SecretKey cell) {}
