/* All that the Java side needs of a chip. Drivers.java says what each function does. */
#pragma once
#include <stdint.h>

/* start.c */
__attribute__((noreturn)) void chip_restart(void);
int32_t chip_stack_bytes(void);

/* mps2.c */
void chip_start_peripherals(void);
int64_t chip_uptime_us(void);
void chip_sleep_until(int64_t uptime_us);
int32_t chip_serial_read(void);
void chip_serial_write(int32_t octet);
int32_t chip_noise(void);
int32_t chip_instructions(void);

/* nor.c */
int32_t chip_installation(int32_t offset);
int32_t chip_flash_pages(void);
void chip_flash_read(int32_t offset, void *to, int32_t length);
void chip_flash_write(int32_t offset, void *from, int32_t length);
void chip_flash_erase(int32_t page, int32_t last_slice);

/* debugger.c */
void chip_say(int32_t character);
__attribute__((noreturn)) void chip_halt(int32_t status);
__attribute__((noreturn)) void chip_stop(const char *why, int32_t status);
__attribute__((noreturn)) void chip_fail(const char *why);
int32_t chip_trace_read(void *to, int32_t length);
__attribute__((noreturn)) void chip_restart_replay(int32_t unread_bytes);
__attribute__((noipa)) void chip_result_write(int32_t word);

/* runtime.c */
int32_t chip_memory_start(void);
int32_t chip_memory_end(void);
__attribute__((noreturn)) void chip_heap_overflow(void);
void chip_collect(void);
int32_t chip_collecting_instructions(void);

/* Heap.java */
int32_t chip_heap_free_bytes(void);
int32_t chip_heap_allocated_bytes(void);
int32_t chip_heap_live_bytes(void);
void chip_heap_collect(int32_t stack_from, int32_t stack_to);
