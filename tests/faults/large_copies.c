// Preloaded into a node: it logs each copy of 16 MiB or more, with the name of the thread that made it.
#include <stdio.h>
#include <string.h>
#include <sys/prctl.h>

void *memcpy(void *to, const void *from, size_t bytes) {
  if (bytes >= 16 << 20) {
    char thread[16] = "";
    prctl(PR_GET_NAME, thread);
    dprintf(2, "a large copy on %s: %zu bytes\n", thread, bytes);
  }
  return memmove(to, from, bytes);
}
