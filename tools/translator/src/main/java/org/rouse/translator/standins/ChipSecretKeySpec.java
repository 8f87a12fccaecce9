package org.rouse.translator.standins;

/** A key's bytes. */
public final class ChipSecretKeySpec implements ChipSecretKey {
    private final byte[] key;

    public ChipSecretKeySpec(byte[] key, String algorithm) {
        this.key = key.clone();
    }

    @Override
    public byte[] getEncoded() {
        return key.clone();
    }
}
