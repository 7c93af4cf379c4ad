// The limit: calibrate.yaml's full pass (12 rules, score, cutoff, counts by region, indexes of the flagged and the
// mistaken rows), by hand, over narrow columns in memory. It leaves out the join and everything after `flagged`.
//   gcc -O3 -march=x86-64-v3 -pthread limit.c -o limit -lm && ./limit THREADS [ROWS [ITERATIONS]]
#include <math.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

enum { BLOCK = 2048, REGIONS = 64, RULES = 12, INJURY = 2, PHONE = 3, CHIROPRACTIC = 1, BODY_SHOP = 2, UNAUDITED = 2 };

// 22 bytes a row. Strings are dictionary codes.
static int32_t *amount, *premium;
static int16_t *delay, *tenure;
static uint8_t *items, *prior, *sanctioned, *type, *channel, *years, *age, *specialty, *region, *fraud;

// The loop state. Not static, so that the compiler cannot fold it into the code.
int32_t bound[RULES] = {400000, 30, 9, 3, 850, 0, 50000, 200000, 14, 5, 150000, 6};
int16_t weight[RULES] = {150, 120, 80, 90, 110, 100, 200, 100, 60, 70, 50, 60};
int16_t cutoff[REGIONS];

typedef struct {
  _Alignas(64) size_t from, to, n_flagged, n_mistaken;
  uint32_t *flagged, *mistaken, claims[4][REGIONS], flags[REGIONS];
} Part;

static size_t rows;
static int iterations;
static pthread_barrier_t barrier;

static uint64_t mix(uint64_t x) {
  x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9, x = (x ^ x >> 27) * 0x94d049bb133111eb;
  return x ^ x >> 31;
}
static double u(uint64_t id, int salt) { return (mix(mix(id + 1) + salt * 0x9e3779b97f4a7c15) >> 11) * 0x1p-53; }
static int tail(double mean, double x) { return -mean * log(1 - x); }

// The distributions of the claims data, with another hash.
static void generate(size_t i) {
  uint64_t policies = rows / 10, providers = rows < 50000 ? 50 : rows / 1000, p = policies * pow(u(i, 1), 1.3);
  uint64_t v = u(i, 2) < .5 ? (uint64_t)pow(providers + 1, u(i, 3)) - 1
                            : ((uint64_t)(providers * u(p, 14)) + (uint64_t)(3 * u(i, 3))) % providers;
  int crooked = u(v, 20) < .02;
  tenure[i] = tail(1100, u(p, 11)), age[i] = 18 + 67 * u(p, 10), prior[i] = tail(1.5, u(p, 12));
  premium[i] = 40000 + tail(70000, u(p, 13)), region[i] = 64 * pow(u(p, 15), 2);
  specialty[i] = 6 * u(v, 21), years[i] = (crooked ? 8 : 35) * u(v, 22), sanctioned[i] = u(v, 23) < (crooked ? .3 : .004);
  int bad = u(i, 4) < .008 + .25 * crooked + .03 * (tenure[i] < 120);
  type[i] = 8 * pow(u(i, 6), 1.5), channel[i] = 4 * u(i, 32), fraud[i] = u(i, 33) < .05 ? bad : UNAUDITED;
  amount[i] = 2000 + tail(bad ? 330000 : 90000, u(i, 7)), delay[i] = tail(bad ? 28 : 9, u(i, 8));
  items[i] = 1 + tail(bad ? 7 : 3, u(i, 9));
}

// The same score, written plainly, to check the pass against.
static int plain_score(size_t i) {
  int a = amount[i], score = a / 10000 < 99 ? a / 10000 : 99;
  int hit[RULES] = {a > bound[0], delay[i] > bound[1], items[i] > bound[2], prior[i] > bound[3], 1000 - tenure[i] > bound[4],
                    a - 4 * premium[i] > bound[5], sanctioned[i] && a > bound[6], type[i] == INJURY && a > bound[7],
                    channel[i] == PHONE && delay[i] > bound[8], years[i] < 3 && items[i] > bound[9], age[i] < 25 && a > bound[10],
                    (specialty[i] == CHIROPRACTIC || specialty[i] == BODY_SHOP) && items[i] > bound[11]};
  for (int r = 0; r < RULES; r++) score += hit[r] * weight[r];
  return score;
}

#define RULE(r, condition) (-(int16_t)(condition) & w[r])

static void pass(Part *part) {
  int32_t b[RULES];
  int16_t w[RULES], score[BLOCK], cut[BLOCK];
  uint8_t mark[BLOCK + 8];
  size_t n_flagged = 0, n_mistaken = 0;
  memcpy(b, bound, sizeof b), memcpy(w, weight, sizeof w);
  memset(part->claims, 0, sizeof part->claims), memset(part->flags, 0, sizeof part->flags);
  for (size_t at = part->from; at < part->to; at += BLOCK) {
    size_t n = part->to - at < BLOCK ? part->to - at : BLOCK;
    for (size_t j = 0, i = at; j < n; j++, i++) {
      int32_t a = amount[i];
      score[j] = (uint32_t)(a < 990000 ? a : 990000) / 10000 + RULE(0, a > b[0]) + RULE(5, a - 4 * premium[i] > b[5]) +
                 RULE(6, (sanctioned[i] != 0) & (a > b[6])) + RULE(7, (type[i] == INJURY) & (a > b[7])) +
                 RULE(10, (age[i] < 25) & (a > b[10]));
    }
    for (size_t j = 0, i = at; j < n; j++, i++) {
      int16_t d = delay[i], l = items[i];
      score[j] += RULE(1, d > (int16_t)b[1]) + RULE(2, l > (int16_t)b[2]) + RULE(3, prior[i] > (int16_t)b[3]) +
                  RULE(4, (int16_t)(1000 - tenure[i]) > (int16_t)b[4]) + RULE(8, (channel[i] == PHONE) & (d > (int16_t)b[8])) +
                  RULE(9, (years[i] < 3) & (l > (int16_t)b[9])) +
                  RULE(11, ((specialty[i] == CHIROPRACTIC) | (specialty[i] == BODY_SHOP)) & (l > (int16_t)b[11]));
    }
    const uint8_t *r = region + at, *f = fraud + at;
    size_t k = 0;
    for (; k + 4 <= n; k += 4)
      for (int lane = 0; lane < 4; lane++) {
        uint8_t id = r[k + lane];
        cut[k + lane] = cutoff[id], part->claims[lane][id]++;
      }
    for (; k < n; k++) cut[k] = cutoff[r[k]], part->claims[0][r[k]]++;
    for (size_t j = 0; j < n; j++) {
      uint8_t is_flagged = score[j] > cut[j];
      mark[j] = is_flagged | ((f[j] ^ is_flagged) == 1) << 1;
    }
    memset(mark + n, 0, 8);
    for (size_t first = 0; first < n; first += 8) {
      uint64_t word;
      for (memcpy(&word, mark + first, 8); word; word &= word - 1) {
        int bit = __builtin_ctzll(word);
        size_t j = first + bit / 8;
        if (bit & 1) part->mistaken[n_mistaken++] = at + j;
        else part->flagged[n_flagged++] = at + j, part->flags[r[j]]++;
      }
    }
  }
  part->n_flagged = n_flagged, part->n_mistaken = n_mistaken;
}

static void *work(void *argument) {
  Part *part = argument;
  for (size_t i = part->from; i < part->to; i++) generate(i);
  for (int i = 0; i < iterations; i++) pthread_barrier_wait(&barrier), pass(part), pthread_barrier_wait(&barrier);
  return NULL;
}

static double now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec + t.tv_nsec * 1e-9;
}

int main(int argc, char **argv) {
  int threads = argc > 1 ? atoi(argv[1]) : 1;
  rows = argc > 2 ? atol(argv[2]) : 10000000, iterations = argc > 3 ? atoi(argv[3]) : 100;
  amount = malloc(4 * rows), premium = malloc(4 * rows), delay = malloc(2 * rows), tenure = malloc(2 * rows);
  uint8_t **bytes[] = {&items, &prior, &sanctioned, &type, &channel, &years, &age, &specialty, &region, &fraud};
  for (int c = 0; c < 10; c++) *bytes[c] = malloc(rows);
  for (int r = 0; r < REGIONS; r++) cutoff[r] = 400;

  Part parts[threads];
  pthread_t ids[threads];
  pthread_barrier_init(&barrier, NULL, threads + 1);
  for (int t = 0; t < threads; t++) {
    size_t from = rows * t / threads, to = rows * (t + 1) / threads;
    parts[t] = (Part){.from = from, .to = to, .flagged = malloc(4 * (to - from)), .mistaken = malloc(4 * (to - from))};
    pthread_create(&ids[t], NULL, work, &parts[t]);
  }
  double began = 0;
  for (int i = 0; i < iterations; i++) {
    if (i == iterations / 2) began = now();  // steady: the second half
    pthread_barrier_wait(&barrier), pthread_barrier_wait(&barrier);
    for (int r = 0; r < REGIONS && i + 1 < iterations; r++) {  // steer the cutoffs as calibrate does; the rules stay
      long claims = 0, flags = 0;
      for (Part *p = parts; p < parts + threads; p++)
        claims += p->claims[0][r] + p->claims[1][r] + p->claims[2][r] + p->claims[3][r], flags += p->flags[r];
      long step = claims ? flags * 400 / claims - 4 : 0;
      cutoff[r] += step > 6 ? 6 : step;
    }
  }
  double seconds = (now() - began) / (iterations - iterations / 2);

  size_t flagged = 0, mistaken = 0;
  int same = 1;
  for (int t = 0; t < threads; t++) {
    pthread_join(ids[t], NULL);
    size_t f = 0, m = 0;
    for (size_t i = parts[t].from; i < parts[t].to; i++) {
      int is_flagged = plain_score(i) > cutoff[region[i]];
      if (is_flagged) same &= parts[t].flagged[f++] == i;
      if (fraud[i] != UNAUDITED && fraud[i] != is_flagged) same &= parts[t].mistaken[m++] == i;
    }
    same &= f == parts[t].n_flagged && m == parts[t].n_mistaken, flagged += f, mistaken += m;
  }
  printf("%d threads, %zu rows: %.4f ms per pass, %.0f M rows/s per core; %zu flagged, %zu mistaken; %s\n", threads, rows,
         seconds * 1e3, rows / seconds / threads / 1e6, flagged, mistaken, same ? "checked" : "WRONG");
  return !same;
}
