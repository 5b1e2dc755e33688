/* The grid of float32 tensors; `protocol/vector/grid.py` defines it. Each floating-point operation
 * is the library's, and none can be fused, so the bits are identical. The compiler vectorizes. */
#include <string.h>

#include "kernel.h"

static inline float convert_bits_to_float(uint32_t bits)
{
    float value;
    memcpy(&value, &bits, sizeof value);
    return value;
}

static inline uint32_t convert_float_to_bits(float value)
{
    uint32_t bits;
    memcpy(&bits, &value, sizeof bits);
    return bits;
}

static inline uint32_t compute_index(uint32_t bits, double step, uint32_t boundary_bits)
{
    const uint32_t magnitude = bits & INT32_MAX, sign = -(bits >> 31);
    const uint32_t inner_bits = magnitude < boundary_bits ? magnitude : boundary_bits;
    /* Adding 2^52 rounds a non-negative double to the nearest integer, ties to even. */
    const double multiple = (convert_bits_to_float(inner_bits) / step + 0x1p52) - 0x1p52;
    const uint32_t index = magnitude - inner_bits + (uint32_t)(int32_t)multiple;
    return (index ^ sign) - sign;
}

static inline uint32_t compute_value_bits(int32_t index, double step, int32_t max_multiple)
{
    const int32_t capped_index = index < max_multiple ? index : max_multiple;
    const int32_t multiple = capped_index > -max_multiple ? capped_index : -max_multiple;
    return convert_float_to_bits((float)(multiple * step)) +
           (uint32_t)__builtin_abs(index - multiple);
}

__attribute__((target("avx2"))) void compute_grid_indexes(uint8_t *indexes, const uint8_t *values,
                                                          size_t count, double step,
                                                          int32_t max_multiple)
{
    const uint32_t boundary_bits = convert_float_to_bits((float)(step * max_multiple));
    for (size_t i = 0; i < count; i++)
        ((UnalignedWord *)indexes)[i] =
            compute_index(((const UnalignedWord *)values)[i], step, boundary_bits);
}

__attribute__((target("avx2"))) void compute_grid_values(uint8_t *values, const uint8_t *indexes,
                                                         size_t count, double step,
                                                         int32_t max_multiple)
{
    for (size_t i = 0; i < count; i++)
        ((UnalignedWord *)values)[i] =
            compute_value_bits((int32_t)((const UnalignedWord *)indexes)[i], step, max_multiple);
}

__attribute__((target("avx2"))) void apply_grid_codes(uint8_t *values, const uint8_t *codes,
                                                      size_t count, double step,
                                                      int32_t max_multiple)
{
    const uint32_t boundary_bits = convert_float_to_bits((float)(step * max_multiple));
    for (size_t i = 0; i < count; i++) {
        const uint32_t bits = ((UnalignedWord *)values)[i];
        const uint32_t code = ((const UnalignedWord *)codes)[i], zigzag = code - 1;
        const uint32_t index =
            compute_index(bits, step, boundary_bits) + ((zigzag >> 1) ^ -(zigzag & 1));
        const uint32_t new_bits = compute_value_bits((int32_t)index, step, max_multiple);
        ((UnalignedWord *)values)[i] = bits ^ ((bits ^ new_bits) & -(uint32_t)(code != 0));
    }
}
