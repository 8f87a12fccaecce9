package org.rouse.network;

import java.math.BigInteger;

/**
 * Which of a node's certificates have ended, in terms that any client can read off one.
 *
 * @param leastSerial those with a lower serial number have
 * @param lastingUntilS and so have those that expire in or before this second since 1970
 */
public record EndedCertificates(BigInteger leastSerial, long lastingUntilS) {
    public static EndedCertificates before(int generation, long issuedAfterS) {
        return new EndedCertificates(
                BigInteger.valueOf(generation).shiftLeft(Authority.RANDOM_SERIAL_BITS),
                issuedAfterS + Authority.NODE_LIFE.toSeconds());
    }
}
