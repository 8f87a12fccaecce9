package org.rouse.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.util.Arrays;
import javax.crypto.Mac;
import javax.crypto.SecretKey;
import javax.crypto.spec.SecretKeySpec;

/** What a cell's gateway and its backup hold. Every radio key of the cell follows from it by HMAC-SHA-256. */
public final class CellSecret {
    private static final String HMAC = "HmacSHA256";
    private static final int KEY_BYTES = 16;

    private final byte[] secret;

    /** At least 16 random bytes, used for no other cell and no other cluster. */
    public CellSecret(byte[] secret) {
        if (secret.length < KEY_BYTES) {
            throw new IllegalArgumentException(
                    "a cell's secret needs at least " + KEY_BYTES + " random bytes, not " + secret.length);
        }
        this.secret = secret.clone();
    }

    /** A cell's secret from a campus's, which no gateway should hold. */
    public static CellSecret derive(byte[] campusSecret, String cell) {
        return new CellSecret(new CellSecret(campusSecret).mac("rouse 1 cell " + cell));
    }

    /** For storing it. */
    public byte[] toBytes() {
        return secret.clone();
    }

    /** What is burnt into the device with this hardware id. */
    public DeviceKeys keysOf(long hardwareId) {
        return new DeviceKeys(uplinkKey(hardwareId), downlinkKey());
    }

    SecretKey uplinkKey(long hardwareId) {
        return key("rouse 1 uplink %016x".formatted(hardwareId));
    }

    SecretKey downlinkKey() {
        return key("rouse 1 downlink");
    }

    private SecretKey key(String label) {
        return new SecretKeySpec(Arrays.copyOf(mac(label), KEY_BYTES), "AES");
    }

    private byte[] mac(String label) {
        try {
            Mac mac = Mac.getInstance(HMAC);
            mac.init(new SecretKeySpec(secret, HMAC));
            return mac.doFinal(label.getBytes(UTF_8));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has " + HMAC, e);
        }
    }
}
