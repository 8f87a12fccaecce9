package org.rouse.translator;

/** Mends the known defects of TeaVM's output. None gives an error: each makes the firmware silently do something else. */
final class CompilerDefects {
    private CompilerDefects() {}

    static void mend(GeneratedCode code) {
        endViewsAtTheirBounds(code);
        keepLongArraysInPlace(code);
        cloneOnlyTheArray(code);
    }

    /** After a removal, an iterator over part of a {@code TreeMap} runs past its bound. So clearing a head map empties the whole. */
    private static void endViewsAtTheirBounds(GeneratedCode code) {
        code.edit(
                "classes/java/util/TreeMap@dEntryIterator.c",
                "^void meth_ju_TreeMap_EntryIterator_remove(?s:.*?)fld_last\\) = NULL;",
                "$0 meth_ju_TreeMap_EntryIterator_checkFinished(teavm_this_);");
    }

    /**
     * An array's items are found by rounding an address up to their size, but objects lie on multiples of four. So the items
     * of a {@code long[]} shift when it is moved. This processor never needs more than four.
     */
    private static void keepLongArraysInPlace(GeneratedCode code) {
        code.edit(
                "core.h",
                "^#define TEAVM_ALIGN.*",
                "#define TEAVM_ALIGN(address, size) ((void*) (((uintptr_t) (address) + 3) / 4 * 4))");
        code.edit(
                "core.h",
                "^#define TEAVM_ARRAY_DATA\\(.*",
                "#define TEAVM_ARRAY_DATA(array, type) ((type*) ((TeaVM_Array*) (array) + 1))");
    }

    /** A clone takes every item for a reference. So that of a {@code byte[]} writes past its end, and that of a {@code long[]} is half empty. */
    private static void cloneOnlyTheArray(GeneratedCode code) {
        code.replace(
                "classes/java/lang/Object.c",
                "meth_otr_RuntimeClass_isPrimitive(teavm_local_2)",
                "meth_otr_RuntimeClass_isPrimitive(TEAVM_FIELD(teavm_local_2, TeaVM_Class, itemType))");
    }
}
