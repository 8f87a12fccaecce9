/*
 * NOR flash. The emulated machine has none, so this plays it in memory that the emulator keeps in a file, and stops the chip
 * if firmware breaks one of its rules. ChipMemory.java is the other end of that file.
 */
#include <stdbool.h>
#include "drivers.h"

enum { PAGE_BYTES = 4096, PAGES = 8, FLASH_BYTES = PAGES * PAGE_BYTES, WORD_BYTES = 4, POWER_FAILED = 9 };

/* Bytes are kept inverted, so that a new file is erased flash. */
typedef volatile struct {
    /* A test sets these, to make the power fail in the middle of the nth word, or the nth slice of an erase, from now. */
    uint32_t words_to_cut, slices_to_cut;
    uint8_t installation[PAGE_BYTES];
    uint8_t flash[FLASH_BYTES];
    bool written[FLASH_BYTES / WORD_BYTES];
    bool half_erased[PAGES];
} Lasting;

#define LASTING ((Lasting *) 0x21000000)

static void require(bool holds, const char *otherwise) {
    if (!holds) chip_fail(otherwise);
}

static bool power_fails(volatile uint32_t *steps_left) { return *steps_left != 0 && --*steps_left == 0; }

static uint8_t some_bits(void) {
    int32_t bits;
    while ((bits = chip_noise()) < 0) {}
    return (uint8_t) bits;
}

int32_t chip_installation(int32_t offset) {
    require(offset >= 0 && offset < PAGE_BYTES, "the installation is longer than its page");
    return (uint8_t) ~LASTING->installation[offset];
}

int32_t chip_flash_pages(void) { return PAGES; }

void chip_flash_read(int32_t offset, void *to, int32_t length) {
    require(offset >= 0 && length <= FLASH_BYTES - offset, "a read is outside the flash");
    for (int32_t at = 0; at < length; at++) ((uint8_t *) to)[at] = (uint8_t) ~LASTING->flash[offset + at];
}

void chip_flash_write(int32_t offset, void *from, int32_t length) {
    require(offset >= 0 && offset < FLASH_BYTES && length <= PAGE_BYTES - offset % PAGE_BYTES, "a write is not within a page");
    require(offset % WORD_BYTES == 0 && length % WORD_BYTES == 0, "a write is not of whole words");
    require(!LASTING->half_erased[offset / PAGE_BYTES], "a page was written whose erase had not ended");
    for (int32_t word = offset; word < offset + length; word += WORD_BYTES) {
        require(!LASTING->written[word / WORD_BYTES], "a word was written twice between erases");
        bool torn = power_fails(&LASTING->words_to_cut);
        uint8_t changed = 0;
        for (int32_t at = word; at < word + WORD_BYTES; at++) {
            changed |= LASTING->flash[at] = (uint8_t) ~((uint8_t *) from)[at - offset] & (torn ? some_bits() : 0xFF);
        }
        LASTING->written[word / WORD_BYTES] = changed != 0 || !torn;
        if (torn) chip_stop("in a write", POWER_FAILED);
    }
}

void chip_flash_erase(int32_t page, int32_t last_slice) {
    require(page >= 0 && page < PAGES, "an erase is outside the flash");
    LASTING->half_erased[page] = true;
    bool torn = power_fails(&LASTING->slices_to_cut);
    if (!torn && !last_slice) return;
    for (int32_t at = page * PAGE_BYTES; at < (page + 1) * PAGE_BYTES; at++) {
        LASTING->flash[at] &= torn ? some_bits() : 0;
        LASTING->written[at / WORD_BYTES] = false;
    }
    if (torn) chip_stop("in an erase", POWER_FAILED);
    LASTING->half_erased[page] = false;
}
