package org.rouse.hardware;

/** The bytes of one device's flash. Its rules and tearing are {@link NorFlash}'s. */
public interface Flash {
    byte[] read(int offset, int length);

    void write(int offset, byte[] bytes);

    void wipe();

    /** True if no earlier process can have written it. */
    boolean isNew();
}
