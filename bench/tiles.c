/* The campaign's 7-point diffusion, for a block of a field with any order of axes and any halo. */
#include <stdint.h>

/* `own` and `seen` give each axis's first and last position plus one. `in` has the cells that are
 * seen, and `out` those that are owned. Where nothing is seen, the edge is insulated. */
void diffuse_block(const int64_t own[3][2], const int64_t seen[3][2], const float *in, float *out) {
    const int64_t row = seen[2][1] - seen[2][0], plane = row * (seen[1][1] - seen[1][0]);
    const int64_t count = own[2][1] - own[2][0];
    for (int64_t i = own[0][0]; i < own[0][1]; i++) {
        for (int64_t j = own[1][0]; j < own[1][1]; j++, out += count) {
            const float *c = in + (i - seen[0][0]) * plane + (j - seen[1][0]) * row + own[2][0] - seen[2][0];
            const float *s = i > seen[0][0] ? c - plane : c, *n = i < seen[0][1] - 1 ? c + plane : c;
            const float *w = j > seen[1][0] ? c - row : c, *e = j < seen[1][1] - 1 ? c + row : c;
            float *restrict next = out;
#define BLEND(k, before, after) \
    next[k] = c[k] + 0.1f * (s[k] + n[k] + w[k] + e[k] + c[before] + c[after] - 6.0f * c[k])
            BLEND(0, own[2][0] > seen[2][0] ? -1 : 0, 1);
            for (int64_t k = 1; k < count - 1; k++) BLEND(k, k - 1, k + 1);
            BLEND(count - 1, count - 2, own[2][1] < seen[2][1] ? count : count - 1);
        }
    }
}

/* The digests of a field's blocks add up to that of the whole. */
uint64_t digest_block(const int64_t own[3][2], const uint32_t *cell) {
    uint64_t sum = 0;
    for (int64_t i = own[0][0]; i < own[0][1]; i++)
        for (int64_t j = own[1][0]; j < own[1][1]; j++)
            for (int64_t k = own[2][0]; k < own[2][1]; k++)
                sum += *cell++ * (uint64_t)(1 + 2 * k + (j << 16) + (i << 32));
    return sum;
}
