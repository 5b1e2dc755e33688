/* The AES-128-CTR loop, included once per variant with these macros defined:
 *
 *   FUNCTION_NAME, TARGET           the function to define and its instruction sets
 *   VECTOR                          a vector of one or more AES blocks
 *   BROADCAST(block)                a vector with `block` in each position
 *   ENCRYPT, ENCRYPT_LAST           AES rounds on a vector
 *
 * Rounds 1 and 2 are cached. Within a tile only counter bytes 14 (the page) and 15 vary. Round 1
 * moves them to different columns, and round 2 is a bytewise substitution followed by an affine
 * map. The state S after round 2 therefore satisfies
 *
 *   S(page, block) = S(0, block) ^ S(page, 0) ^ S(0, 0),
 *
 * so one page of states serves the whole tile and a block costs 8 rounds instead of 10. No address
 * or branch depends on a key. Measurements are in journal/mask-kernel.md. */

__attribute__((target(TARGET))) static void
FUNCTION_NAME(Tile *tile, const KeySchedule *schedules, size_t schedule_count)
{
    typedef uint32_t Words __attribute__((vector_size(sizeof(VECTOR)), may_alias));
    enum {
        /* Independent vectors in flight: 2 AES units with a latency of 4 cycles each. */
        GROUP_VECTORS = 8,
        PAGE_VECTORS = PAGE_BYTES / sizeof(VECTOR),
    };
    const VECTOR *counters = (const VECTOR *)tile->first_page_counters;
    Words *sums = (Words *)tile->bytes;
    const size_t start = tile->start_byte / sizeof(VECTOR) / GROUP_VECTORS * GROUP_VECTORS;
    const size_t end = (tile->end_byte + sizeof(VECTOR) - 1) / sizeof(VECTOR);
    VECTOR cached_states[PAGE_VECTORS];

    for (size_t seed_index = 0; seed_index < schedule_count; seed_index++) {
        VECTOR keys[ROUND_COUNT + 1];
#pragma GCC unroll 11
        for (int round = 0; round <= ROUND_COUNT; round++)
            keys[round] = BROADCAST(schedules[seed_index].round_keys[round]);

#define ENCRYPT_TWO_ROUNDS(counter) ENCRYPT(ENCRYPT((counter) ^ keys[0], keys[1]), keys[2])
#pragma GCC unroll 8
        for (size_t i = 0; i < PAGE_VECTORS; i++)
            cached_states[i] = ENCRYPT_TWO_ROUNDS(counters[i]);
        VECTOR page_differences[TILE_PAGES];
#pragma GCC unroll 16
        for (size_t page = 0; page < TILE_PAGES; page++) {
            VECTOR counter = counters[0] ^ BROADCAST(encode_counter(256 * page));
            page_differences[page] = ENCRYPT_TWO_ROUNDS(counter) ^ cached_states[0];
        }
#undef ENCRYPT_TWO_ROUNDS

        for (size_t index = start; index < end; index += GROUP_VECTORS) {
            const VECTOR *cached = cached_states + index % PAGE_VECTORS;
            const VECTOR difference = page_differences[index / PAGE_VECTORS];
            VECTOR states[GROUP_VECTORS];
#pragma GCC unroll 8
            for (int i = 0; i < GROUP_VECTORS; i++)
                states[i] = cached[i] ^ difference;
#pragma GCC unroll 8
            for (int round = 3; round < ROUND_COUNT; round++) {
#pragma GCC unroll 8
                for (int i = 0; i < GROUP_VECTORS; i++)
                    states[i] = ENCRYPT(states[i], keys[round]);
            }
#pragma GCC unroll 8
            for (int i = 0; i < GROUP_VECTORS; i++)
                sums[index + i] += (Words)ENCRYPT_LAST(states[i], keys[ROUND_COUNT]);
        }
    }
}

#undef FUNCTION_NAME
#undef TARGET
#undef VECTOR
#undef BROADCAST
#undef ENCRYPT
#undef ENCRYPT_LAST
