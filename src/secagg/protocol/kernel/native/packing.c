/* Conversion between 32-bit words and values of `width` bits, least significant bit first. */
#include "kernel.h"

#include <immintrin.h>
#include <string.h>

/* Eight packed values occupy exactly `width` bytes and unpack to one AVX2 vector. */
enum { GROUP_LENGTH = 8, VECTOR_BYTES = 32 };

typedef uint32_t Words __attribute__((vector_size(VECTOR_BYTES), aligned(1), may_alias));

void pack_words(uint8_t *packed, const uint8_t *words, size_t word_count, unsigned width)
{
    const size_t packed_size = get_packed_size(word_count, width);
    const uint32_t value_mask = UINT32_MAX >> (32 - width);
    uint64_t pending = 0;
    unsigned pending_bits = 0;
    size_t position = 0;
    for (size_t i = 0; i < word_count; i++) {
        pending |= (uint64_t)(((const UnalignedWord *)words)[i] & value_mask) << pending_bits;
        pending_bits += width;
        /* Store all pending bits, then advance by the bytes that are complete. */
        if (__builtin_expect(packed_size - position >= sizeof pending, 1))
            *(UnalignedValue *)(packed + position) = (int64_t)pending;
        else
            for (size_t byte = 0; position + byte < packed_size; byte++)
                packed[position + byte] = (uint8_t)(pending >> (8 * byte));
        position += pending_bits / 8;
        pending >>= pending_bits / 8 * 8;
        pending_bits %= 8;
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
                                                unsigned shift, bool subtract)
{
    const uint32_t factor = (subtract ? UINT32_MAX : 1) << shift;
    size_t remaining_bytes = get_packed_size(word_count, width);
    UnalignedWord *output = (UnalignedWord *)words;
    while (word_count >= GROUP_LENGTH && remaining_bytes >= VECTOR_BYTES) {
        *(Words *)output += unpack_group(packed, width) * factor;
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
        const Words values = unpack_group(tail + start / GROUP_LENGTH * width, width) * factor;
        for (size_t i = 0; i < min_size(GROUP_LENGTH, word_count - start); i++)
            output[start + i] += values[i];
    }
}
