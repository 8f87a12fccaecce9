package org.rouse.translator.standins;

import org.teavm.interop.Address;
import org.teavm.interop.StaticInit;
import org.teavm.interop.Unmanaged;
import org.teavm.runtime.RuntimeArray;
import org.teavm.runtime.RuntimeClass;

/** What {@code new} calls. */
@Unmanaged
@StaticInit
public final class ChipAllocator {
    static {
        Heap.begin();
    }

    private ChipAllocator() {}

    public static Address allocate(RuntimeClass type) {
        return Address.fromInt(Heap.allocate(type, type.size));
    }

    public static Address allocateArray(RuntimeClass type, int length) {
        if (length < 0 || length > Heap.LONGEST_ARRAY) {
            Heap.overflow();
        }
        Address array = Address.fromInt(Heap.allocate(type, Layout.arrayBytes(type, length)));
        array.add(Layout.LENGTH).putInt(length);
        return array;
    }

    public static RuntimeArray allocateMultiArray(RuntimeClass type, Address lengths, int dimensions) {
        Address array = allocateArray(type, lengths.getInt());
        for (int item = 0; dimensions > 1 && item < lengths.getInt(); item++) {
            Address inner = allocateMultiArray(type.itemType, lengths.add(Layout.WORD), dimensions - 1)
                    .toAddress();
            array.add(Layout.ITEMS + item * Layout.WORD).putAddress(inner);
        }
        return array.toStructure();
    }
}
