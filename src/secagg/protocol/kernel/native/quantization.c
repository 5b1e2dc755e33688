/* From a trained model to integers. Each function replaces several NumPy passes by one. */
#include <immintrin.h>

#include "kernel.h"

typedef float UnalignedFloat __attribute__((aligned(1), may_alias));
typedef int16_t UnalignedOffset __attribute__((aligned(1), may_alias));

__attribute__((target("avx2"))) void subtract_values(uint8_t *differences, const uint8_t *minuends,
                                                     const uint8_t *subtrahends, size_t count)
{
    for (size_t i = 0; i < count; i++)
        ((UnalignedDouble *)differences)[i] = (double)((const UnalignedFloat *)minuends)[i] -
                                              ((const UnalignedFloat *)subtrahends)[i];
}

__attribute__((target("avx2"))) void round_values(uint8_t *integers, const uint8_t *values,
                                                  const uint8_t *offsets, size_t count)
{
    enum { BATCH_LENGTH = 256 };
    double sums[BATCH_LENGTH];
    for (size_t start = 0; start < count; start += BATCH_LENGTH) {
        const size_t length = min_size(BATCH_LENGTH, count - start);
        /* The product is exact, so fusing it with the addition would not change the sum. */
        for (size_t i = 0; i < length; i++)
            sums[i] = ((const UnalignedDouble *)values)[start + i] +
                      (((const UnalignedOffset *)offsets)[start + i] + 0.5) * 0x1p-16;
        /* AVX2 has no conversion to int64, so this loop alone is scalar. Ties round to even. */
        for (size_t i = 0; i < length; i++)
            ((UnalignedValue *)integers)[start + i] = _mm_cvtsd_si64(_mm_set_sd(sums[i]));
    }
}
