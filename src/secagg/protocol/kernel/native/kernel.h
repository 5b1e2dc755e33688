/* The x86-64 kernel. No function here uses the Python API or validates its arguments.
 * Arrays are passed as byte pointers because they may be unaligned. */
#pragma once

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

enum {
    SEED_BYTES = 16,
    BLOCK_BYTES = 16,
    ROUND_COUNT = 10,
    /* A page is a run of 256 keystream blocks whose counters differ only in the last byte. */
    PAGE_BYTES = 256 * BLOCK_BYTES,
    /* A tile stays in the L1 cache while the keystreams of many seeds are added to it. */
    TILE_BYTES = 8 * PAGE_BYTES,
};

#define CHECKSUM_PRIME ((UINT64_C(1) << 61) - 1)

/* One instruction set's implementation of the AES loop. */
typedef struct Variant Variant;

/* Return the name of supported variant number `index`, fastest first, or NULL after the last. */
const char *get_variant_name(size_t index);

/* Return the variant called `name`, or NULL if it is unknown or the CPU does not support it. */
const Variant *find_variant(const char *name);

void add_masks(const Variant *variant, uint8_t *words, size_t word_count, uint64_t word_offset,
               const uint8_t *seeds, size_t seed_count, bool subtract);

uint64_t compute_checksum(const Variant *variant, const uint8_t *values, size_t value_count,
                          uint64_t index_offset, const uint8_t *seed);

/* The remaining functions require AVX2, which every variant implies. */
void pack_words(uint8_t *packed, const uint8_t *words, size_t word_count, unsigned width);

void add_packed(uint8_t *words, size_t word_count, const uint8_t *packed, unsigned width,
                unsigned shift);

/* Both arrays hold `count` elements: float32 values and int32 indexes. */
typedef void GridFunction(uint8_t *output, const uint8_t *input, size_t count, double step,
                          int32_t max_multiple);
GridFunction compute_grid_indexes, compute_grid_values;
/* The input holds uint32 codes, and the output is modified in place. */
GridFunction apply_grid_codes;

typedef void BinaryFunction(uint8_t *output, const uint8_t *left, const uint8_t *right,
                            size_t count);
/* From two arrays of float32 to doubles; and from doubles and int16 offsets to int64. */
BinaryFunction subtract_values, round_values;

typedef struct {
    double magnitude, norm, smallest, largest;
} Changes;
/* The inputs hold float32 values. Every result is NaN if a difference is not finite. */
Changes measure_changes(const uint8_t *minuends, const uint8_t *subtrahends, size_t count);

static inline size_t get_packed_size(size_t word_count, unsigned width)
{
    return (word_count * width + 7) / 8;
}

static inline size_t min_size(size_t left, size_t right)
{
    return left < right ? left : right;
}

typedef uint32_t UnalignedWord __attribute__((aligned(1), may_alias));
typedef int64_t UnalignedValue __attribute__((aligned(1), may_alias));
typedef double UnalignedDouble __attribute__((aligned(1), may_alias));
