/* The timers and serial ports of QEMU's mps2-an386. The first port leads to the peripherals, and the second is the random source. */
#include "drivers.h"

typedef volatile struct {
    uint32_t data, state, control, interrupts, divider;
} Uart;

typedef volatile struct {
    uint32_t control, value, reload, interrupts;
} Timer;

#define CLOCK ((Timer *) 0x40000000)
#define ALARM ((Timer *) 0x40001000)
#define SERIAL ((Uart *) 0x40004000)
#define NOISE ((Uart *) 0x40005000)
#define ENABLE_INTERRUPTS (*(volatile uint32_t *) 0xE000E100)
#define CLEAR_INTERRUPTS (*(volatile uint32_t *) 0xE000E280)

enum { SENDS = 1, RECEIVES = 2, INTERRUPTS = 8, RUNS = 1 };
enum { SERIAL_INTERRUPT = 1 << 0, NOISE_INTERRUPT = 1 << 2, ALARM_INTERRUPT = 1 << 9 };
enum { TICKS_A_US = 25, LONGEST_SLEEP_US = 1000000 };

void chip_start_peripherals(void) {
    __asm__ volatile("cpsid i");
    SERIAL->divider = NOISE->divider = 16;
    SERIAL->control = SENDS | RECEIVES | INTERRUPTS;
    NOISE->control = RECEIVES | INTERRUPTS;
    CLOCK->value = CLOCK->reload = UINT32_MAX;
    CLOCK->control = RUNS;
    ENABLE_INTERRUPTS = SERIAL_INTERRUPT | NOISE_INTERRUPT | ALARM_INTERRUPT;
}

/* The clock wraps round in 171 s, which is why no sleep is long. */
int64_t chip_uptime_us(void) {
    static uint64_t ticks;
    ticks += (uint32_t) (~CLOCK->value - (uint32_t) ticks);
    return (int64_t) (ticks / TICKS_A_US);
}

void chip_sleep_until(int64_t uptime_us) {
    int64_t us = uptime_us - chip_uptime_us();
    ALARM->control = 0;
    ALARM->interrupts = 1;
    SERIAL->interrupts = NOISE->interrupts = RECEIVES;
    CLEAR_INTERRUPTS = UINT32_MAX;
    if (us <= 0 || SERIAL->state & RECEIVES) return;
    ALARM->value = ALARM->reload = (uint32_t) (us < LONGEST_SLEEP_US ? us : LONGEST_SLEEP_US) * TICKS_A_US;
    ALARM->control = RUNS | INTERRUPTS;
    __asm__ volatile("wfi");
}

static int32_t receive(Uart *port) { return port->state & RECEIVES ? (int32_t) (port->data & 0xFF) : -1; }

int32_t chip_serial_read(void) { return receive(SERIAL); }

int32_t chip_noise(void) { return receive(NOISE); }

void chip_serial_write(int32_t octet) {
    while (SERIAL->state & SENDS) {}
    SERIAL->data = (uint8_t) octet;
}

/* Under "-icount shift=3" an instruction takes 8 ns, and a tick 40. */
/* No work may be moved past a reading. */
__attribute__((noipa)) int32_t chip_instructions(void) { return (int32_t) (~CLOCK->value * 5); }
