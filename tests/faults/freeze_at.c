// Preloaded into a worker: it stops, as by SIGSTOP, once it has copied each of the words of FREEZE_AT, in that order.
#define _GNU_SOURCE
#include <signal.h>
#include <stdlib.h>
#include <string.h>

// The words that have yet to come, with a space after each.
static const char *_Atomic words = "";

// The variable is taken away, as the worker would copy it for its child processes.
__attribute__((constructor)) static void set_up(void) {
  if (getenv("FREEZE_AT")) words = getenv("FREEZE_AT");
  unsetenv("FREEZE_AT");
}

void *memcpy(void *to, const void *from, size_t bytes) {
  const char *word = words, *end = strchr(word, ' ');
  if (end && bytes < 256 && memmem(from, bytes, word, end - word) && !*(words = end + 1)) raise(SIGSTOP);
  return memmove(to, from, bytes);
}
