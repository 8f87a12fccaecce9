package org.rouse.translator.standins;

/** As much of a key as the firmware uses. */
public interface ChipSecretKey {
    byte[] getEncoded();
}
