/* From a trained model to integers. Each function replaces several NumPy passes by one. */
#include <immintrin.h>
#include <math.h>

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

static inline double get_larger(double left, double right)
{
    return left > right ? left : right;
}

__attribute__((target("avx2"))) Changes measure_changes(const uint8_t *minuends,
                                                        const uint8_t *subtrahends, size_t count)
{
    enum { LANE_COUNT = 4, GROUP_LENGTH = 2 * LANE_COUNT };
    const UnalignedFloat *left = (const UnalignedFloat *)minuends;
    const UnalignedFloat *right = (const UnalignedFloat *)subtrahends;
    /* Two accumulators hide the latency of an addition. No square of float32 overflows a double. */
    __m256d magnitudes[2] = {0}, square_sums[2] = {0};
    __m256 smallest = _mm256_set1_ps(INFINITY), largest = _mm256_set1_ps(-INFINITY);
    size_t i = 0;
    for (; i + GROUP_LENGTH <= count; i += GROUP_LENGTH) {
        const __m256 values = _mm256_loadu_ps(left + i);
        smallest = _mm256_min_ps(smallest, values);
        largest = _mm256_max_ps(largest, values);
        for (size_t half = 0; half < 2; half++) {
            const __m256d differences =
                _mm256_cvtps_pd(_mm_loadu_ps(left + i + half * LANE_COUNT)) -
                _mm256_cvtps_pd(_mm_loadu_ps(right + i + half * LANE_COUNT));
            square_sums[half] += differences * differences;
            magnitudes[half] = _mm256_max_pd(magnitudes[half],
                                             _mm256_andnot_pd(_mm256_set1_pd(-0.0), differences));
        }
    }
    Changes changes = {0, 0, INFINITY, -INFINITY};
    double square_sum = 0;
    for (size_t lane = 0; lane < GROUP_LENGTH; lane++) {
        const size_t half = lane / LANE_COUNT;
        square_sum += square_sums[half][lane % LANE_COUNT];
        changes.magnitude = get_larger(changes.magnitude, magnitudes[half][lane % LANE_COUNT]);
        changes.smallest = -get_larger(-changes.smallest, -smallest[lane]);
        changes.largest = get_larger(changes.largest, largest[lane]);
    }
    for (; i < count; i++) {
        const double difference = (double)left[i] - right[i];
        square_sum += difference * difference;
        changes.magnitude = get_larger(changes.magnitude, fabs(difference));
        changes.smallest = -get_larger(-changes.smallest, -left[i]);
        changes.largest = get_larger(changes.largest, left[i]);
    }
    changes.norm = _mm_cvtsd_f64(_mm_sqrt_pd(_mm_set1_pd(square_sum)));
    return isfinite(square_sum) ? changes : (Changes){NAN, NAN, NAN, NAN};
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
        /* AVX2 has no conversion to int64. Adding 1.5 * 2^52 rounds a sum below 2^51 to even, and
         * leaves the integer in the low bits. Any other sum changes the sign or the exponent. */
        UnalignedValue *output = (UnalignedValue *)integers + start;
        const uint64_t bias_bits = UINT64_C(0x4338) << 48;
        uint64_t changed_bits = 0;
        for (size_t i = 0; i < length; i++) {
            const union {
                double value;
                uint64_t bits;
            } biased = {sums[i] + 0x1.8p52};
            output[i] = (int64_t)(biased.bits - bias_bits);
            changed_bits |= biased.bits ^ bias_bits;
        }
        if (changed_bits >> 52)
            for (size_t i = 0; i < length; i++)
                output[i] = _mm_cvtsd_si64(_mm_set_sd(sums[i]));
    }
}
