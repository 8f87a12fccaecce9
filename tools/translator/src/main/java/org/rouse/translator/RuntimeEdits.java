package org.rouse.translator;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Fits TeaVM's runtime, which is made for an operating system, to a bare chip. What it then lacks is in {@code runtime.c}. */
final class RuntimeEdits {
    private static final String EXCEPTIONS = "classes/org/teavm/runtime/ExceptionHandling.c";

    private static final String FUNCTION = "^\\w.*\\) \\{\\n(?:[^}\\n].*\\n)*+}";

    private RuntimeEdits() {}

    static void apply(GeneratedCode code) {
        leaveOutTheSystem(code);
        keepClassesInFlash(code);
        keepStringsInFlash(code);
        numberOnlyCallsThatCatch(code);
        leaveOutTheCollector(code);
        trapOnErrors(code);
    }

    private static void leaveOutTheSystem(GeneratedCode code) {
        code.write("uchar.h", "#pragma once\n#include <stdint.h>\ntypedef uint16_t char16_t;\n");
        code.edit("definitions.h", "#define TEAVM_UNIX 1", "#define TEAVM_UNIX 0");
        code.replace(
                "exceptions.h",
                "#define TEAVM_UNREACHABLE return;",
                "#define TEAVM_UNREACHABLE __builtin_unreachable();");
        code.edit(
                "all.c",
                "^#include \"(arrayclass|date|fiber|file|heapdump|heaptrace|log|memory|proxy|references|reflection"
                        + "|reflection_signatures|resource|string|stringhash|time|virtcall)\\.c\"",
                "");
        for (String function : List.of("teavm_beforeInit", "teavm_parseArguments", "teavm_afterInitClasses")) {
            code.delete("core.c", function);
        }
        code.edit("main.c", "^ *(teavm_(beforeInit|initHeap|afterInitClasses)|meth_otr_EventQueue_process)\\(.*", "");
        code.edit("main.c", "meth_otr_Fiber_startMain\\(.*", "meth_orc_ChipMain_main(NULL);");
    }

    /**
     * A class's table becomes a constant, beside a few bytes of state. An object's header holds the table's plain address, so
     * the classes of arrays, which TeaVM can misalign, need no alignment.
     */
    private static void keepClassesInFlash(GeneratedCode code) {
        code.replace(
                "core.h",
                "typedef struct TeaVM_Class {\n    TeaVM_Object* classObject;\n    struct TeaVM_Class* next;",
                "typedef struct { void* object; uint8_t array, initialized; } TeaVM_ClassState;"
                        + " typedef struct TeaVM_Class { TeaVM_ClassState* state;");
        code.replace(
                "core.h",
                "int32_t size;\n    int32_t flags;\n    int32_t tag;",
                "uint16_t size, flags;\n    int32_t tag;");
        code.replace("core.h", "struct TeaVM_Services* services;", "");
        code.replace("core.h", "(cls->flags & 1) == 0", "!cls->state->initialized");
        code.edit("core.h", "^#define TEAVM_PACK_CLASS.*", "#define TEAVM_PACK_CLASS(cls) ((int32_t) (cls))");
        code.edit(
                "core.h",
                "^#define TEAVM_UNPACK_CLASS.*",
                "#define TEAVM_UNPACK_CLASS(header) ((TeaVM_Class*) ((header) & 0x3FFFFFFF))");
        code.editAll("^alignas\\(8\\) (\\w+ \\w+_Cls = )", found -> "const $1");
        code.editAll("^extern (\\w+ \\w+_Cls;)", found -> "extern const $1");
        code.editAll("^static int16_t (teavm_classLayouts_)", found -> "static const int16_t $1");
        code.editAll(
                "^static void(\\*+) (\\w+_enumConstants|teavm_gc_localStaticRoots_)",
                found -> "static void$1 const $2");
        code.editAll("^ *\\.flags = ", found -> ".state = &(TeaVM_ClassState) {0}, .flags = ");
        code.editAll("\\(cls->flags & INT32_C\\(1\\)\\)", found -> "cls->state->initialized");
        code.editAll("cls->flags \\|= INT32_C\\(1\\)", found -> "cls->state->initialized = 1");
        for (String function : List.of("teavm_initClasses", "teavm_getClassObject", "teavm_nextClass")) {
            code.delete("core.c", function);
        }
        code.replace("main.c", "teavm_initClasses();", "");
        long kindsOfArray = code.findAll("teavm_getArrayClass\\(\\(TeaVM_Class\\*\\) &(\\w+)").stream()
                .map(found -> found.group(1))
                .distinct()
                .count();
        code.edit("arrayclass_gen.h", "(POOL_CAPACITY) \\d+", "$1 " + kindsOfArray);
    }

    /** A literal is born with its header, in which the collector's bits are set for good. Nothing interns strings. */
    private static void keepStringsInFlash(GeneratedCode code) {
        code.edit(
                "string.h",
                "&\\(TeaVM_String\\) \\{",
                "(TeaVM_String*) &(const TeaVM_String) { .parent = TEAVM_LITERAL(jl_String_Cls),");
        code.edit("string.h", "& \\(struct \\{", "& (const struct {");
        code.edit("string.h", "\\.hdr = \\{", ".hdr = { .parent = TEAVM_LITERAL(Arr_C_Cls),");
        code.replace("strings.c", "TeaVM_String* teavm_stringPool[", """
                #include "arrays/primitives/char.h"
                #define TEAVM_LITERAL(cls) { (int32_t) ((char*) &cls + 0xC0000000u) }
                TeaVM_String* const teavm_stringPool[""");
        code.replace("strings.h", "* teavm_stringPool[]", "* const teavm_stringPool[]");
        code.delete("strings.c", "teavm_initStringPool");
        code.replace("main.c", "teavm_initStringPool();", "");
    }

    /**
     * Every call stores its number, which indexes a table of handlers and of places for stack traces. Without stack traces,
     * only a function that catches needs either.
     */
    private static void numberOnlyCallsThatCatch(GeneratedCode code) {
        code.rewrite(EXCEPTIONS, "meth_otr_ExceptionHandling_printStack", "");
        code.rewrite(EXCEPTIONS, "meth_otr_ExceptionHandling_fillStackTrace", "return NULL;");
        List<String> handlers = code.findAll("^ *\\{ \\.firstHandler = (.*), \\.location").stream()
                .map(found -> found.group(1))
                .toList();
        List<String> kept = new ArrayList<>();
        Pattern call = Pattern.compile("TEAVM_WITH_CALL_SITE_ID\\((\\d+), ");
        code.editAll(FUNCTION, function -> {
            boolean catches = function.group().contains("TEAVM_TRY");
            String body =
                    catches ? function.group() : function.group().replaceAll(" *TEAVM_(ALLOC|RELEASE)_STACK.*\\n", "");
            return Matcher.quoteReplacement(
                    call.matcher(body).replaceAll(site -> catches ? renumbered(site, handlers, kept) : "("));
        });
        code.edit(
                "callsites.c",
                "^TeaVM_CallSite teavm_callSites(?s:.*)",
                "const TeaVM_CallSite teavm_callSites[] = { {" + String.join("}, {", kept) + "} };\n");
        code.replace("callsites.c", "static TeaVM_ExceptionHandler", "static const TeaVM_ExceptionHandler");
        code.replace("stack.h", "extern TeaVM_CallSite", "extern const TeaVM_CallSite");
        code.edit(
                "stack.h", "teavm_shadowStack.header.size = \\(sz\\);", "$0 teavm_shadowStack.header.callSiteId = -1;");
    }

    /** {@code Compactor} needs no barriers and no lists of references, and lets a class's object be made at its first use. */
    private static void leaveOutTheCollector(GeneratedCode code) {
        code.write("classes/org/teavm/runtime/GC.c", "");
        // It knows nothing of monitors. Code that makes one does not link, for want of TeaVM's heap.
        code.edit("core.h", "^(#define TEAVM_UNPACK_MONITOR\\(ref\\))(?s:.*?): NULL\\)", "$1 NULL");
        code.edit("main.c", "^ *(meth_otr_GC__clinit_|sysinitclass_otr_GC|teavm_getClassObject)\\(.*", "");
        code.editAll("^ *(TEAVM_GC_ROOT|TEAVM_GC_ROOT_RELEASE|teavm_gc_writeBarrier)\\(.*;\\n", found -> "");
    }

    /**
     * A null reference, an index out of bounds or a wrong cast stops the chip with a fault, and the address of its cause. Nothing
     * may hope to catch one. The first needs no code, since the lowest addresses cannot be read.
     */
    private static void trapOnErrors(GeneratedCode code) {
        Pattern catchesErrors = Pattern.compile(
                "// CATCH (any|java.lang.(Throwable|(|Runtime|NullPointer|ClassCast|Arithmetic|\\w*IndexOutOfBounds)Exception))");
        for (MatchResult function : code.findAll(FUNCTION)) {
            String name = function.group().lines().findFirst().orElseThrow();
            if (name.matches(".* meth_or(?!c_ChipMain_).*")
                    && catchesErrors.matcher(function.group()).find()) {
                throw new IllegalStateException(name + " catches errors that stop a chip. Catch a narrower exception.");
            }
        }
        code.editAll("(?<!\\* )teavm_nullCheck\\(", found -> "(void*) (");
        code.edit("exceptions.h", "teavm_throwArrayIndexOutOfBoundsException\\(\\)", "__builtin_trap()");
        code.replace(
                "exceptions.h",
                "index < 0 || index >= TEAVM_ARRAY_LENGTH(array)",
                "(uint32_t) index >= (uint32_t) TEAVM_ARRAY_LENGTH(array)");
        code.replace("core.h", ": teavm_throwClassCastException()", ": (__builtin_trap(), NULL)");
        code.edit("exceptions.h", "inline static", "__attribute__((always_inline)) $0");
        code.edit(
                "core.h",
                "^static inline \\S+ teavm_(instanceof|checkcast|compare_[iu]\\d+|initializeClass)\\(",
                "__attribute__((always_inline)) $0");
    }

    private static String renumbered(MatchResult site, List<String> handlers, List<String> kept) {
        String handler = handlers.get(Integer.parseInt(site.group(1)));
        if (handler.equals("NULL")) {
            return "TEAVM_WITH_CALL_SITE_ID(-1, ";
        }
        kept.add(handler);
        return "TEAVM_WITH_CALL_SITE_ID(" + (kept.size() - 1) + ", ";
    }
}
