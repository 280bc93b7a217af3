/* Plain loops over a (rows, columns) array of 32-bit words, for bench/access_orders. */
#include <stdint.h>

/* A smooth field with noisy low bits, or all noise. Known everywhere, so that answers can be checked. */
static inline uint32_t value(int64_t i, int noise_bits) {
    uint64_t h = (uint64_t)i * 0x9E3779B97F4A7C15u;
    h = (h ^ h >> 32) * 0xD6E8FEB86659FD93u;
    return (uint32_t)(i >> 4) + (uint32_t)(h >> (64 - noise_bits));
}

void fill(uint32_t *x, int64_t count, int noise_bits, int threads) {
#pragma omp parallel for num_threads(threads)
    for (int64_t i = 0; i < count; i++) x[i] = value(i, noise_bits);
}

uint32_t expected_sum(int64_t count, int noise_bits) {
    uint32_t sum = 0;
#pragma omp parallel for num_threads(4) reduction(+ : sum)
    for (int64_t i = 0; i < count; i++) sum += value(i, noise_bits);
    return sum;
}

uint32_t sum(const uint32_t *x, int64_t count, int threads) {
    uint32_t sum = 0;
#pragma omp parallel for num_threads(threads) reduction(+ : sum)
    for (int64_t i = 0; i < count; i++) sum += x[i];
    return sum;
}

uint32_t sum_down_columns(const volatile uint32_t *x, int64_t rows, int64_t columns, int threads) {
    uint32_t sum = 0;
#pragma omp parallel for num_threads(threads) reduction(+ : sum)
    for (int64_t j = 0; j < columns; j++)
        for (int64_t i = 0; i < rows; i++) sum += x[i * columns + j];
    return sum;
}

/* `x` and `y` may be the same. */
void cumulate_down_columns(const volatile uint32_t *x, volatile uint32_t *y, int64_t rows,
                           int64_t columns, int threads) {
#pragma omp parallel for num_threads(threads)
    for (int64_t j = 0; j < columns; j++) {
        uint32_t sum = 0;
        for (int64_t i = 0; i < rows; i++) y[i * columns + j] = sum += x[i * columns + j];
    }
}

/* How many words of `y` are not the cumulative sums of the field. `above` starts as a row of zeros. */
int64_t wrong_in_cumulated(const uint32_t *y, uint32_t *above, int64_t rows, int64_t columns,
                           int noise_bits) {
    int64_t wrong = 0;
    for (int64_t i = 0; i < rows; i++)
        for (int64_t j = 0; j < columns; j++)
            wrong += y[i * columns + j] != (above[j] += value(i * columns + j, noise_bits));
    return wrong;
}

int64_t wrong_in_transposed(const uint32_t *y, int64_t side, int noise_bits) {
    int64_t wrong = 0;
    for (int64_t i = 0; i < side; i++)
        for (int64_t j = 0; j < side; j++) wrong += y[i * side + j] != value(j * side + i, noise_bits);
    return wrong;
}

int64_t wrong_at(const uint32_t *x, const int64_t *places, int64_t count, int noise_bits) {
    int64_t wrong = 0;
    for (int64_t i = 0; i < count; i++) wrong += x[places[i]] != value(places[i], noise_bits);
    return wrong;
}
