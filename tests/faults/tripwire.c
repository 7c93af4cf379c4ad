// Preloaded into a worker: it dies when a certain thread copies certain words, as if they had met a bug.
//
// The words are TRIPWIRE_WORDS, and the thread's name is TRIPWIRE_THREAD. Nothing happens unless the file TRIPWIRE_FILE
// exists, and says how to die:
//
//   abort     by abort()
//   late      by abort() after 5 s, in which the others get there too; it says "doomed" at once
//   overflow  by overflowing the thread's stack
//   kernel    by SIGKILL after taking 300 MB; the test then raises the kernel's count of kills for lack of memory
//   oomd      by SIGKILL after taking 1,100 MB, as from a killer in user space
//   kill      by SIGKILL and nothing else, as if the machine had failed just then
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const char *words, *thread, *file;
static char vmstat[4096];

// A worker's own child processes are left alone.
__attribute__((constructor)) static void set_up(int count, char **arguments) {
  if (count < 2 || strcmp(arguments[1], "worker")) return;
  thread = getenv("TRIPWIRE_THREAD"), file = getenv("TRIPWIRE_FILE");
  snprintf(vmstat, sizeof vmstat, "%s.vmstat", file);
  words = getenv("TRIPWIRE_WORDS");
}

static int overflow(volatile char *outer) {
  volatile char frame[512] = {*outer};
  return overflow(frame) + frame[1];
}

static void take(size_t megabytes) {
  mmap(0, megabytes << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
  sleep(3);
}

static void trip(void) {
  char name[16] = "", how[16] = "";
  prctl(PR_GET_NAME, name);
  int armed = strcmp(name, thread) ? -1 : open(file, O_RDONLY);
  if (armed < 0) return;
  read(armed, how, sizeof how - 1);
  if (!strcmp(how, "abort")) abort();
  if (!strcmp(how, "late")) write(2, "doomed\n", 7), sleep(5), abort();
  if (!strcmp(how, "overflow")) overflow(how);
  if (!strcmp(how, "oomd")) take(1100);
  if (!strcmp(how, "kernel")) take(300);
  kill(getpid(), SIGKILL);
}

// Only a copy of just those words counts. They linger in freed memory and on the stack, and so become the unused bytes
// of whatever is built there and moved next, in the work of any run or of none.
void *memcpy(void *to, const void *from, size_t bytes) {
  if (words && bytes == strlen(words) && !memcmp(from, words, bytes)) trip();
  return memmove(to, from, bytes);
}

// The test's count stands in for the kernel's, which a test cannot raise without harm to its host.
int open64(const char *path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  int mode = va_arg(rest, int);
  va_end(rest);
  return syscall(SYS_openat, AT_FDCWD, words && !strcmp(path, "/proc/vmstat") ? vmstat : path, flags, mode);
}
