package org.rouse.hardware;

/** Is told, on the hardware's loop, as devices lock and unlock. */
public interface LockObserver {
    LockObserver NONE = (device, number, held) -> {};

    void lockChanged(String device, long number, boolean held);
}
