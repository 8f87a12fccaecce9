/* From reset to main, on any Cortex-M4. */
#include "drivers.h"

#define REGISTER(address) (*(volatile uint32_t *) (address))
#define CONFIGURATION REGISTER(0xE000ED14)
#define MPU_CONTROL REGISTER(0xE000ED94)
#define MPU_BASE REGISTER(0xE000ED9C)
#define MPU_ATTRIBUTES REGISTER(0xE000EDA0)

enum { TRAPS_DIVISION_BY_ZERO = 1 << 4, NO_ACCESS = 0, READ_ONLY = 6 << 24, WRITABLE_DATA = 1 << 28 | 3 << 24, STACK_PAINT = 0x5AC3A53C };

extern uint32_t chip_stack_start[], chip_stack_end[], chip_data_source[], chip_data_start[], chip_data_end[];
extern uint32_t chip_bss_start[], chip_bss_end[];
int main(int argc, char **argv);
void chip_reset(void);
void chip_faulted(uint32_t at);

/* A region has 2^bits bytes. Each bit of left_out takes away an eighth of it. */
static void allow(uint32_t region, uint32_t base, uint32_t bits, uint32_t left_out, uint32_t access) {
    MPU_BASE = base | 1 << 4 | region;
    MPU_ATTRIBUTES = access | left_out << 8 | (bits - 1) << 1 | 1;
}

/* The emulator's flash could be written like RAM, and it has megabytes of both. So anything outside the budgets is made a fault. */
static void protect_memory(void) {
    allow(0, 0x00000000, 19, 0, READ_ONLY);
    allow(1, 0x20000000, 18, 0xE0, WRITABLE_DATA);
    allow(2, 0x21000000, 18, 0, WRITABLE_DATA);
    allow(3, 0x40000000, 16, 0, WRITABLE_DATA);
    allow(4, 0x00000000, 10, 0, NO_ACCESS);
    MPU_CONTROL = 1;
    CONFIGURATION |= TRAPS_DIVISION_BY_ZERO;
    __asm__ volatile("dsb; isb" ::: "memory");
}

__attribute__((used)) void chip_reset(void) {
    uint32_t *in_use;
    __asm__ volatile("mov %0, sp" : "=r"(in_use));
    for (volatile uint32_t *word = chip_stack_start; word < in_use; word++) *word = STACK_PAINT;
    for (uint32_t *from = chip_data_source, *to = chip_data_start; to < chip_data_end;) *to++ = *from++;
    for (uint32_t *to = chip_bss_start; to < chip_bss_end;) *to++ = 0;
    protect_memory();
    chip_start_peripherals();
    chip_halt(main(0, 0));
}

__attribute__((naked)) void chip_restart(void) {
    __asm__ volatile("movw r0, :lower16:chip_stack_end; movt r0, :upper16:chip_stack_end; mov sp, r0; b chip_reset");
}

int32_t chip_stack_bytes(void) {
    volatile uint32_t *word = chip_stack_start;
    while (*word == STACK_PAINT) word++;
    return (int32_t) ((uintptr_t) chip_stack_end - (uintptr_t) word);
}

__attribute__((used)) void chip_faulted(uint32_t at) {
    char why[] = "the processor faulted at 0x00000000";
    for (char *digit = why + sizeof why - 2; at != 0; at >>= 4) *digit-- = "0123456789abcdef"[at & 15];
    chip_fail(why);
}

/* The library calls this for a division of 64 bits by zero. */
__attribute__((used)) void __aeabi_ldiv0(void) { __builtin_trap(); }

/* The stack may be what has failed, so the handler starts a new one. */
__attribute__((naked)) static void fault(void) {
    __asm__ volatile("ldr r0, [sp, #24]; movw r1, :lower16:chip_stack_end; movt r1, :upper16:chip_stack_end;"
                     "mov sp, r1; b chip_faulted");
}

/* Interrupts stay masked, and only end a sleep. Every fault is a hard one. */
__attribute__((used, section(".vectors"))) static const struct {
    uint32_t *stack;
    void (*handlers[3])(void);
} vectors = {chip_stack_end, {chip_reset, fault, fault}};
