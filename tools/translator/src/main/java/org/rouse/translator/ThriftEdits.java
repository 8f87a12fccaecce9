package org.rouse.translator;

import java.util.List;
import java.util.Map;

/** Edits that only make the image smaller or faster. journal/decisions/devices/chip-image.md has the gain of each. */
final class ThriftEdits {
    private static final Map<String, String> ITEM_TYPES =
            Map.of("Short", "int16_t", "Int", "int32_t", "Long", "int64_t");

    private ThriftEdits() {}

    static void apply(GeneratedCode code) {
        fillArraysFromFlash(code);
        inlineTheBusiest(code);
        boxIntegersAfresh(code);
    }

    /** TeaVM passes an array's first items as arguments, each of which takes several instructions. */
    private static void fillArraysFromFlash(GeneratedCode code) {
        code.editAll(
                "teavm_fill(Int|Long|Short)Array\\((meth_otr_Allocator_allocateArray\\(&\\w+, \\d{2,}\\)), "
                        + "((?:(?:, )?+(?:\\(int\\d+_t\\) )?+-?+INT\\d+_C\\(\\w+\\))++)\\)",
                found -> "({ static const " + ITEM_TYPES.get(found.group(1)) + " items[] = { $3 }; void* array = $2;"
                        + " memcpy(TEAVM_ARRAY_DATA(array, char), items, sizeof items); array; })");
    }

    /** The image is compiled for size, but for these few, which take a third of all its instructions. */
    private static void inlineTheBusiest(GeneratedCode code) {
        code.editAll(
                "^\\w+\\*? (initclass_\\w+|meth_orts_Heap_makeRoom)\\(.*\\{$", found -> "__attribute__((noinline)) $0");
        // It is private, so its class has been initialized.
        code.edit(
                "classes/org/bouncycastle/crypto/engines/AESEngine.c",
                "^(int32_t meth_obce_AESEngine_shift.*\\n).*teavm_initializeClass.*",
                "$1");
        for (String function : List.of(
                "obce_AESEngine_encryptBlock",
                "otr_Allocator_allocate",
                "otr_Allocator_allocateArray",
                "orts_Compactor_run")) {
            code.editAll(
                    "^\\w+\\*? meth_" + function + "\\(.*\\{$",
                    found -> "__attribute__((flatten, noinline, optimize(2))) $0");
        }
    }

    /** The library's 256 small integers would be a quarter of the objects that each collection visits. The lint forbids == on them. */
    private static void boxIntegersAfresh(GeneratedCode code) {
        code.rewrite(
                "classes/java/lang/Integer.c",
                "meth_jl_Integer_valueOf",
                "void* box = meth_otr_Allocator_allocate(&jl_Integer_Cls);"
                        + " meth_jl_Integer__init_(box, teavm_local_1); return box;");
    }
}
