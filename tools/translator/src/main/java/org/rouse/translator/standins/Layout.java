package org.rouse.translator.standins;

import org.teavm.interop.Address;
import org.teavm.interop.Unmanaged;
import org.teavm.runtime.RuntimeClass;

/** An object's words, by their addresses. The first is the header: its class's address, under two bits for the collector. */
@Unmanaged
final class Layout {
    static final int WORD = 4;
    /** Zero, unless the object has been asked for its identity hash. */
    static final int HASH = 4;

    static final int LENGTH = 8;
    static final int ITEMS = 12;

    private Layout() {}

    static int get(int address) {
        return Address.fromInt(address).getInt();
    }

    static void put(int address, int word) {
        Address.fromInt(address).putInt(word);
    }

    static RuntimeClass typeOf(int object) {
        return RuntimeClass.unpack(get(object));
    }

    static int bytesOf(int object) {
        RuntimeClass type = typeOf(object);
        return type.itemType == null ? type.size : arrayBytes(type, get(object + LENGTH));
    }

    static int arrayBytes(RuntimeClass type, int length) {
        int itemBytes = RuntimeClass.isPrimitive(type.itemType) ? type.itemType.size : WORD;
        return (ITEMS + length * itemBytes + WORD - 1) & -WORD;
    }
}
