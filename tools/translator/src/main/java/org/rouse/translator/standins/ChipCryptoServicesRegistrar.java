package org.rouse.translator.standins;

import org.bouncycastle.crypto.CryptoServiceProperties;

/** The place where a JVM's owner can forbid some of Bouncy Castle's ciphers. By default it forbids none, and it needs the JDK's security classes. */
public final class ChipCryptoServicesRegistrar {
    private ChipCryptoServicesRegistrar() {}

    public static void checkConstraints(CryptoServiceProperties service) {}
}
