/* The debugger's console and files, by ARM's semihosting calls. The emulator is the debugger. */
#include <string.h>
#include "drivers.h"

enum { OPEN = 0x01, WRITE_CHARACTER = 0x03, WRITE = 0x05, READ = 0x06, SEEK = 0x0A, EXIT = 0x20 };
enum { TO_READ = 1, TO_WRITE = 5, APPLICATION_EXIT = 0x20026 };

/* These outlast a restart. The emulator begins with zeros. */
__attribute__((section(".kept"))) static int32_t trace, results, trace_position;
static uint8_t trace_buffer[256];
static int32_t trace_at, trace_end;
static int32_t result_buffer[48];
static uint32_t result_count;

static int32_t call(uint32_t operation, uintptr_t first, uintptr_t second, uintptr_t third) {
    const uintptr_t arguments[] = {first, second, third};
    register uint32_t r0 __asm__("r0") = operation;
    register const uintptr_t *r1 __asm__("r1") = arguments;
    __asm__ volatile("bkpt 0xAB" : "+r"(r0) : "r"(r1) : "memory");
    return (int32_t) r0;
}

static int32_t open_file(const char *name, uint32_t mode) {
    int32_t file = call(OPEN, (uintptr_t) name, mode, strlen(name));
    if (file < 0) chip_fail("this chip has not been installed, and has no trace to replay");
    return file;
}

static void flush_results(void) {
    if (result_count > 0) call(WRITE, (uintptr_t) results, (uintptr_t) result_buffer, result_count * sizeof(int32_t));
    result_count = 0;
}

void chip_say(int32_t character) { call(WRITE_CHARACTER, (uintptr_t) character, 0, 0); }

void chip_halt(int32_t status) {
    flush_results();
    for (;;) call(EXIT, APPLICATION_EXIT, (uintptr_t) status, 0);
}

void chip_stop(const char *why, int32_t status) {
    while (*why) chip_say(*why++);
    chip_say('\n');
    chip_halt(status);
}

void chip_fail(const char *why) { chip_stop(why, 1); }

int32_t chip_trace_read(void *to, int32_t length) {
    if (trace == 0) trace = open_file("trace", TO_READ);
    for (int32_t done = 0; done < length; done++) {
        if (trace_at == trace_end) {
            trace_at = 0;
            trace_end = (int32_t) sizeof trace_buffer - call(READ, (uintptr_t) trace, (uintptr_t) trace_buffer, sizeof trace_buffer);
            if (trace_end == 0) return done;
        }
        ((uint8_t *) to)[done] = trace_buffer[trace_at++];
        trace_position++;
    }
    return length;
}

void chip_restart_replay(int32_t unread_bytes) {
    flush_results();
    trace_position -= unread_bytes;
    call(SEEK, (uintptr_t) trace, (uintptr_t) trace_position, 0);
    chip_restart();
}

void chip_result_write(int32_t word) {
    if (results == 0) results = open_file("results", TO_WRITE);
    result_buffer[result_count++] = word;
    if (result_count == sizeof result_buffer / sizeof(int32_t)) flush_results();
}
