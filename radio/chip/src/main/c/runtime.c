/* What TeaVM's runtime expects of an operating system, from fixed memory. RuntimeEdits.java fits its output to this. */
#include <arrayclass_gen.h>
#include <core.h>
#include <core_gen.h>
#include <string.h>
#include "drivers.h"

enum { MOST_ROOTS = 512 };

extern char chip_heap_start[], chip_heap_end[], chip_stack_end[];

static void **roots[1 + MOST_ROOTS];
static uintptr_t root_count;
static int32_t collecting_instructions;

void ***teavm_gc_staticRoots = roots;

int32_t chip_memory_start(void) { return (int32_t) chip_heap_start; }

int32_t chip_memory_end(void) { return (int32_t) chip_heap_end; }

void chip_heap_overflow(void) { chip_fail("the heap is full"); }

/* The callers' registers may be all that points to an object, so they go on the stack first. */
__attribute__((noipa)) void chip_collect(void) {
    int32_t in_use;
    __builtin_unwind_init();
    __asm__ volatile("mov %0, sp" : "=r"(in_use) : : "memory");
    collecting_instructions -= chip_instructions();
    chip_heap_collect(in_use, (int32_t) chip_stack_end);
    collecting_instructions += chip_instructions();
}

int32_t chip_collecting_instructions(void) { return collecting_instructions; }

/* The collector reads a count, and then the addresses. */
static void add_root(void **root) {
    if (root_count == MOST_ROOTS) chip_fail("there are too many static fields");
    roots[++root_count] = root;
    roots[0] = (void **) root_count;
}

void teavm_registerStaticGcRoots(void ***more, int count) {
    while (count-- > 0) add_root(*more++);
}

TeaVM_Object *teavm_getClassObject(TeaVM_Class *type) {
    if (type->state->object == NULL) {
        type->state->object = TEAVM_CREATE_CLASS_OBJECT(type);
        add_root(&type->state->object);
    }
    return type->state->object;
}

int32_t teavm_isSupertypeOfArray(TeaVM_Class *super, TeaVM_Class *sub) {
    return sub->itemType != NULL && teavm_isSupertypeOf(super->itemType, sub->itemType);
}

/* The class of an array of objects is made at its first use. */
TeaVM_Class *teavm_getArrayClass(TeaVM_Class *item) {
    static struct {
        TEAVM_OBJECT_CLASS table;
        TeaVM_ClassState state;
    } made[TEAVM_DYNAMIC_CLASS_POOL_CAPACITY];
    static uint8_t count;

    if (item->arrayType != NULL) return item->arrayType;
    if (item->state->array == 0) {
        if (count == TEAVM_DYNAMIC_CLASS_POOL_CAPACITY) chip_fail("there are too many kinds of array");
        made[count].table = TEAVM_OBJECT_CLASS_PTR;
        made[count].table.parent = (TeaVM_Class) {
            .state = &made[count].state,
            .size = sizeof(void *),
            .itemType = item,
            .superclass = (TeaVM_Class *) &TEAVM_OBJECT_CLASS_PTR,
            .isSupertypeOf = teavm_isSupertypeOfArray,
        };
        item->state->array = ++count;
    }
    return &made[item->state->array - 1].table.parent;
}

void abort(void) { chip_fail("nothing caught an error"); }
