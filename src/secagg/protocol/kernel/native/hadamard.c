/* The Walsh-Hadamard transform. Stage k combines the values at distance 2^k, in ascending k.
 * Only the grouping of stages into passes differs from the library's, so the bits are identical. */
#include "kernel.h"

enum {
    LANE_COUNT = 4,
    /* 16 KiB: all stages within this many values run in the L1 cache. */
    LEAF_LENGTH = 2048,
};

typedef double Values __attribute__((vector_size(8 * LANE_COUNT), aligned(1), may_alias));
typedef int64_t Lanes __attribute__((vector_size(8 * LANE_COUNT)));

#define AVX2_INLINE __attribute__((target("avx2"), always_inline)) static inline

/* The stages at distances 1 and 2. Negation is exact, so `a + -b` has the bits of `a - b`. */
AVX2_INLINE Values combine_lanes(Values input)
{
    const Values pairs = (Values){input[0], input[0], input[2], input[2]} +
                         (Values)((Lanes)(Values){input[1], input[1], input[3], input[3]} ^
                                  (Lanes){0, INT64_MIN, 0, INT64_MIN});
    return (Values){pairs[0], pairs[1], pairs[0], pairs[1]} +
           (Values)((Lanes)(Values){pairs[2], pairs[3], pairs[2], pairs[3]} ^
                    (Lanes){0, 0, INT64_MIN, INT64_MIN});
}

/* One pass of log2(`radix`) stages, the first at `distance` vectors. `radix` is a constant. */
AVX2_INLINE void combine_vectors(Values *vectors, size_t vector_count, size_t distance,
                                 size_t radix)
{
    for (size_t group = 0; group < vector_count; group += radix * distance)
        for (Values *first = vectors + group; first < vectors + group + distance; first++) {
            Values registers[8];
#pragma GCC unroll 8
            for (size_t i = 0; i < radix; i++)
                registers[i] = first[i * distance];
#pragma GCC unroll 3
            for (size_t half = 1; half < radix; half *= 2)
#pragma GCC unroll 8
                for (size_t i = 0; i < radix; i++)
                    if (!(i & half)) {
                        const Values low = registers[i], high = registers[i + half];
                        registers[i] = low + high;
                        registers[i + half] = low - high;
                    }
#pragma GCC unroll 8
            for (size_t i = 0; i < radix; i++)
                first[i * distance] = registers[i];
        }
}

__attribute__((target("avx2"))) static void transform_vectors(Values *vectors, size_t vector_count)
{
    size_t distance = 1;
    if (vector_count > LEAF_LENGTH / LANE_COUNT) {
        distance = vector_count / 8;
        for (size_t start = 0; start < vector_count; start += distance)
            transform_vectors(vectors + start, distance);
    } else {
        for (size_t i = 0; i < vector_count; i++)
            vectors[i] = combine_lanes(vectors[i]);
    }
    for (; 8 * distance <= vector_count; distance *= 8)
        combine_vectors(vectors, vector_count, distance, 8);
    for (; distance < vector_count; distance *= 2)
        combine_vectors(vectors, vector_count, distance, 2);
}

void apply_hadamard(uint8_t *values, size_t value_count)
{
    if (value_count >= LANE_COUNT) {
        transform_vectors((Values *)values, value_count / LANE_COUNT);
    } else if (value_count == 2) {
        UnalignedDouble *pair = (UnalignedDouble *)values;
        const double low = pair[0], high = pair[1];
        pair[0] = low + high;
        pair[1] = low - high;
    }
}
