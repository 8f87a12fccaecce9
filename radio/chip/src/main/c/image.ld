/* The budgets. An image that does not fit them does not link, and the rest of an nRF52840 is left for a radio's driver. */
MEMORY {
    FLASH (rx) : ORIGIN = 0x00000000, LENGTH = 350K
    RAM (rw) : ORIGIN = 0x20000000, LENGTH = 160K
}
ENTRY(chip_reset)

SECTIONS {
    /* The first KiB cannot be read, so that a null reference faults. */
    .text : { KEEP(*(.vectors)) . = 1K; *(.text .text.*) *(.rodata .rodata.*) . = ALIGN(4); } > FLASH

    /* The stack is lowest, so that it overflows into a fault. */
    .stack (NOLOAD) : { chip_stack_start = .; . += 4K; chip_stack_end = .; } > RAM
    .data : { chip_data_start = .; *(.data .data.*) . = ALIGN(4); chip_data_end = .; } > RAM AT > FLASH
    .bss (NOLOAD) : { chip_bss_start = .; *(.bss .bss.* COMMON) . = ALIGN(4); chip_bss_end = .; } > RAM
    .kept (NOLOAD) : { *(.kept) . = ALIGN(4); } > RAM
    .heap (NOLOAD) : { chip_heap_start = .; . += 136K; chip_heap_end = .; } > RAM
    chip_data_source = LOADADDR(.data);

    /DISCARD/ : { *(.ARM.exidx*) }
}
