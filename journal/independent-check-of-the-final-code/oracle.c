/* The probability of each truck by the formula of the specification. Truck i has the fixes [starts[i], ends[i]). */
#include <stdint.h>

void compute_probabilities(int truck_count, const int32_t *costs, const int64_t *starts, const int64_t *ends,
                           const int64_t *chords, const double *weights, const uint8_t *is_in_radius, double *probabilities) {
  for (int own = 0; own < truck_count; own++) {
    double products[32], sum = 0;
    int fix_count = ends[own] - starts[own];
    const int32_t *a = costs + 3 * own;
    for (int u = 0; u < fix_count; u++) sum += products[u] = is_in_radius[starts[own] + u] ? weights[starts[own] + u] : 0;
    for (int rival = 0; rival < truck_count && sum > 1e-13; rival++) {
      const int32_t *b = costs + 3 * rival;
      if (rival == own || b[0] > a[0] || b[1] > a[1] || b[2] > a[2]) continue;
      int is_better = b[0] < a[0] || b[1] < a[1] || b[2] < a[2];
      sum = 0;
      for (int u = 0; u < fix_count; u++) {
        double harmless = 0;
        for (int64_t v = starts[rival]; v < ends[rival]; v++)
          if (chords[v] >= chords[starts[own] + u] + is_better) harmless += weights[v];
        sum += products[u] *= harmless;
      }
    }
    probabilities[own] = sum;
  }
}
