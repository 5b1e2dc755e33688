/* Masks and checksums from AES-128-CTR keystreams, with run-time selection of the variant. */
#include "kernel.h"

#include <immintrin.h>
#include <string.h>

enum {
    TILE_PAGES = TILE_BYTES / PAGE_BYTES,
    /* Key schedules expanded at a time. Each batch makes one pass over the caller's array. */
    BATCH_SEEDS = 128,
    /* The most bytes that a variant processes in one iteration. */
    MAX_GROUP_BYTES = 512,
    /* A checksum product is below 2^124 in magnitude, so a sum of 8 fits in __int128. */
    RUN_LENGTH = 8,
};

_Static_assert(256 % TILE_PAGES == 0, "only counter bytes 14 and 15 may vary within a tile");

typedef struct {
    __m128i round_keys[ROUND_COUNT + 1];
} KeySchedule;

/* A sum of keystreams, starting at a multiple of TILE_BYTES in the keystream. Only the range
 * [start_byte, end_byte) is valid. Because the AES loop works in this buffer, it has no special
 * case for the alignment, offset or length of the caller's array. */
typedef struct {
    _Alignas(64) uint8_t bytes[TILE_BYTES];
    _Alignas(64) __m128i first_page_counters[PAGE_BYTES / BLOCK_BYTES];
    size_t start_byte;
    size_t end_byte;
} Tile;

struct Variant {
    const char *name;
    void (*add_keystreams)(Tile *tile, const KeySchedule *schedules, size_t schedule_count);
};

/* Offsets below 2^63 keep `block_index` below 2^64, so the upper half of the counter is zero. */
static inline __m128i encode_counter(uint64_t block_index)
{
    return _mm_set_epi64x((long long)__builtin_bswap64(block_index), 0);
}

#define FUNCTION_NAME add_keystreams_vaes512
#define TARGET "avx512f,avx512bw,vaes"
#define VECTOR __m512i
#define BROADCAST _mm512_broadcast_i32x4
#define ENCRYPT _mm512_aesenc_epi128
#define ENCRYPT_LAST _mm512_aesenclast_epi128
#include "keystream_template.h"

#define FUNCTION_NAME add_keystreams_vaes256
#define TARGET "avx2,vaes"
#define VECTOR __m256i
#define BROADCAST _mm256_broadcastsi128_si256
#define ENCRYPT _mm256_aesenc_epi128
#define ENCRYPT_LAST _mm256_aesenclast_epi128
#include "keystream_template.h"

#define FUNCTION_NAME add_keystreams_aesni
#define TARGET "avx2,aes"
#define VECTOR __m128i
#define BROADCAST(block) (block)
#define ENCRYPT _mm_aesenc_si128
#define ENCRYPT_LAST _mm_aesenclast_si128
#include "keystream_template.h"

/* Each variant requires the instruction sets of those before it. */
static const Variant VARIANTS[] = {
    {"aesni", add_keystreams_aesni},
    {"vaes256", add_keystreams_vaes256},
    {"vaes512", add_keystreams_vaes512},
};

static size_t count_supported_variants(void)
{
    if (!__builtin_cpu_supports("avx2") || !__builtin_cpu_supports("aes"))
        return 0;
    if (!__builtin_cpu_supports("vaes"))
        return 1;
    return __builtin_cpu_supports("avx512f") && __builtin_cpu_supports("avx512bw") ? 3 : 2;
}

const char *get_variant_name(size_t index)
{
    size_t count = count_supported_variants();
    return index < count ? VARIANTS[count - 1 - index].name : NULL;
}

const Variant *find_variant(const char *name)
{
    for (size_t i = 0; i < count_supported_variants(); i++)
        if (strcmp(VARIANTS[i].name, name) == 0)
            return &VARIANTS[i];
    return NULL;
}

/* The FIPS 197 key expansion. When all columns are equal ShiftRows has no effect, so
 * AESENCLAST computes SubWord and adds the round constant. */
__attribute__((target("avx2,aes"))) static void expand_key(KeySchedule *schedule,
                                                           const uint8_t *seed)
{
    static const uint8_t ROUND_CONSTANTS[ROUND_COUNT] = {1, 2, 4, 8, 16, 32, 64, 128, 27, 54};
    const __m128i rotate_last_word = _mm_set1_epi32(0x0c0f0e0d);
    __m128i key = _mm_loadu_si128((const __m128i *)seed);
    schedule->round_keys[0] = key;
    for (int round = 0; round < ROUND_COUNT; round++) {
        __m128i substituted = _mm_aesenclast_si128(_mm_shuffle_epi8(key, rotate_last_word),
                                                   _mm_set1_epi32(ROUND_CONSTANTS[round]));
        key ^= _mm_slli_si128(key, 4);
        key ^= _mm_slli_si128(key, 8) ^ substituted;
        schedule->round_keys[round + 1] = key;
    }
}

/* Zero `tile` and position it at keystream element `offset`. Return how many of the
 * `element_count` elements of `element_bytes` each it covers. */
__attribute__((target("avx2"))) static size_t reset_tile(Tile *tile, uint64_t offset,
                                                         size_t element_count, size_t element_bytes)
{
    const size_t capacity = TILE_BYTES / element_bytes;
    const size_t start = offset % capacity;
    const size_t covered_count = min_size(element_count, capacity - start);
    tile->start_byte = start * element_bytes;
    tile->end_byte = (start + covered_count) * element_bytes;

    const size_t zero_start = tile->start_byte / MAX_GROUP_BYTES * MAX_GROUP_BYTES;
    const size_t zero_end = min_size(tile->end_byte + MAX_GROUP_BYTES, TILE_BYTES);
    memset(tile->bytes + zero_start, 0, zero_end - zero_start);

    __m128i counter = encode_counter(offset / capacity * (TILE_BYTES / BLOCK_BYTES));
    for (size_t i = 0; i < PAGE_BYTES / BLOCK_BYTES; i++) {
        tile->first_page_counters[i] = counter;
        counter = _mm_add_epi8(counter, encode_counter(1));
    }
    return covered_count;
}

__attribute__((target("avx2"))) void add_masks(const Variant *variant, uint8_t *words,
                                               size_t word_count, uint64_t word_offset,
                                               const uint8_t *seeds, size_t seed_count,
                                               bool subtract)
{
    KeySchedule schedules[BATCH_SEEDS];
    Tile tile;
    for (size_t batch_start = 0; batch_start < seed_count; batch_start += BATCH_SEEDS) {
        const size_t batch_size = min_size(BATCH_SEEDS, seed_count - batch_start);
        for (size_t i = 0; i < batch_size; i++)
            expand_key(&schedules[i], seeds + (batch_start + i) * SEED_BYTES);

        for (size_t start = 0, count; start < word_count; start += count) {
            count = reset_tile(&tile, word_offset + start, word_count - start, sizeof(uint32_t));
            variant->add_keystreams(&tile, schedules, batch_size);
            const UnalignedWord *sums = (const UnalignedWord *)(tile.bytes + tile.start_byte);
            UnalignedWord *output = (UnalignedWord *)words + start;
            for (size_t i = 0; i < count; i++)
                output[i] += subtract ? -sums[i] : sums[i];
        }
    }
}

/* Return a number below 2^67 in magnitude that is congruent to the checksum of `count` values.
 * `count` is at most RUN_LENGTH. */
static inline __int128 sum_products(const UnalignedValue *keystream, const UnalignedValue *values,
                                    size_t count)
{
    __int128 sum = 0;
#pragma GCC unroll 8
    for (size_t i = 0; i < count; i++) {
        int64_t coefficient = keystream[i] & (int64_t)CHECKSUM_PRIME;
        /* Hide the sign: GCC emits two multiplications if one factor is known to be unsigned. */
        __asm__("" : "+r"(coefficient));
        sum += (__int128)coefficient * values[i];
    }
    /* 2^64 = 8 mod CHECKSUM_PRIME. */
    return 8 * (sum >> 64) + (uint64_t)sum;
}

uint64_t compute_checksum(const Variant *variant, const uint8_t *values, size_t value_count,
                          uint64_t index_offset, const uint8_t *seed)
{
    KeySchedule schedule;
    Tile tile;
    expand_key(&schedule, seed);
    __int128 checksum = 0;
    for (size_t start = 0, count; start < value_count; start += count) {
        count = reset_tile(&tile, index_offset + start, value_count - start, sizeof(int64_t));
        variant->add_keystreams(&tile, &schedule, 1);
        const UnalignedValue *keystream = (const UnalignedValue *)(tile.bytes + tile.start_byte);
        const UnalignedValue *input = (const UnalignedValue *)values + start;
        size_t i = 0;
        for (; i + RUN_LENGTH <= count; i += RUN_LENGTH)
            checksum += sum_products(keystream + i, input + i, RUN_LENGTH);
        checksum = (checksum + sum_products(keystream + i, input + i, count - i)) % CHECKSUM_PRIME;
    }
    return (uint64_t)(checksum < 0 ? checksum + CHECKSUM_PRIME : checksum);
}
