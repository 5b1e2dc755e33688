/* Conversion between 32-bit words and values of `width` bits, least significant bit first. */
#include "kernel.h"

#include <immintrin.h>
#include <string.h>

/* Eight packed values occupy exactly `width` bytes and unpack to one AVX2 vector. */
enum { GROUP_LENGTH = 8, VECTOR_BYTES = 32 };

typedef uint32_t Words __attribute__((vector_size(VECTOR_BYTES), aligned(1), may_alias));

/* Pack `group_count` groups. Each writes up to VECTOR_BYTES bytes and advances by `width`.
 * Inlined with a constant `width`, every shift and index below is a constant. */
__attribute__((always_inline)) static inline void
pack_groups(uint8_t *packed, const UnalignedWord *words, size_t group_count, unsigned width)
{
    for (; group_count; group_count--, words += GROUP_LENGTH, packed += width) {
        UnalignedValue *output = (UnalignedValue *)packed;
        uint64_t pending = 0;
#pragma GCC unroll 8
        for (unsigned i = 0; i < GROUP_LENGTH; i++) {
            const uint64_t value = words[i] & (UINT32_MAX >> (32 - width));
            const unsigned bit_offset = i * width % 64;
            pending |= value << bit_offset;
            if (bit_offset + width >= 64) {
                *output++ = (int64_t)pending;
                pending = value >> (64 - bit_offset);
            }
        }
        if (width % 8)
            *output = (int64_t)pending;
    }
}

static void dispatch_pack_groups(uint8_t *packed, const UnalignedWord *words, size_t group_count,
                                 unsigned width)
{
#define CASE(n) case n: pack_groups(packed, words, group_count, n); break;
#define CASES_4(n) CASE(n) CASE(n + 1) CASE(n + 2) CASE(n + 3)
#define CASES_16(n) CASES_4(n) CASES_4(n + 4) CASES_4(n + 8) CASES_4(n + 12)
    switch (width) {
        CASES_16(1)
        CASES_16(17)
    }
}

void pack_words(uint8_t *packed, const uint8_t *words, size_t word_count, unsigned width)
{
    const size_t packed_size = get_packed_size(word_count, width);
    const size_t group_count =
        packed_size < VECTOR_BYTES ? 0 : (packed_size - VECTOR_BYTES) / width;
    dispatch_pack_groups(packed, (const UnalignedWord *)words, group_count, width);

    /* The last groups go through buffers, so that no access crosses the end of an array. */
    for (size_t group = group_count; group * GROUP_LENGTH < word_count; group++) {
        const size_t count = min_size(GROUP_LENGTH, word_count - group * GROUP_LENGTH);
        UnalignedWord input[GROUP_LENGTH] = {0};
        uint8_t output[VECTOR_BYTES];
        memcpy(input, words + group * sizeof input, count * sizeof(uint32_t));
        dispatch_pack_groups(output, input, 1, width);
        memcpy(packed + group * width, output, get_packed_size(count, width));
    }
}

/* Unpack the first `width` bytes of `packed`. Reads VECTOR_BYTES bytes. */
__attribute__((target("avx2"))) static inline Words unpack_group(const uint8_t *packed,
                                                                 unsigned width)
{
    const Words bit_offsets = (Words){0, 1, 2, 3, 4, 5, 6, 7} * width;
    const __m256i input = _mm256_loadu_si256((const __m256i *)packed);
    const __m256i low = _mm256_permutevar8x32_epi32(input, (__m256i)(bit_offsets / 32));
    const __m256i high = _mm256_permutevar8x32_epi32(input, (__m256i)(bit_offsets / 32 + 1));
    /* Unlike the C operator, VPSLLVD defines a shift by 32: the result is zero. */
    const __m256i values = _mm256_srlv_epi32(low, (__m256i)(bit_offsets % 32)) |
                           _mm256_sllv_epi32(high, (__m256i)(32 - bit_offsets % 32));
    return (Words)values & (UINT32_MAX >> (32 - width));
}

__attribute__((target("avx2"))) void add_packed(uint8_t *words, size_t word_count,
                                                const uint8_t *packed, unsigned width,
                                                unsigned shift)
{
    size_t remaining_bytes = get_packed_size(word_count, width);
    UnalignedWord *output = (UnalignedWord *)words;
    if (width == 32) {
        for (size_t i = 0; i < word_count; i++)
            output[i] += ((const UnalignedWord *)packed)[i] << shift;
        return;
    }
    while (word_count >= GROUP_LENGTH && remaining_bytes >= VECTOR_BYTES) {
        *(Words *)output += unpack_group(packed, width) << shift;
        output += GROUP_LENGTH;
        word_count -= GROUP_LENGTH;
        packed += width;
        remaining_bytes -= width;
    }

    /* Fewer than VECTOR_BYTES remain. Copy them, so that no load crosses the end of `packed`. */
    uint8_t tail[2 * VECTOR_BYTES] = {0};
    if (remaining_bytes)
        memcpy(tail, packed, remaining_bytes);
    for (size_t start = 0; start < word_count; start += GROUP_LENGTH) {
        const Words values = unpack_group(tail + start / GROUP_LENGTH * width, width) << shift;
        for (size_t i = 0; i < min_size(GROUP_LENGTH, word_count - start); i++)
            output[start + i] += values[i];
    }
}
