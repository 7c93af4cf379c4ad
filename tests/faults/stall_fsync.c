// Preloaded into a worker: while the file named by STALL_FSYNC_WHILE exists, no fsync of that worker returns.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int stalled(long call, int fd) {
  const char *flag = getenv("STALL_FSYNC_WHILE");
  while (flag && access(flag, F_OK) == 0) usleep(10000);
  return syscall(call, fd);
}

int fsync(int fd) { return stalled(SYS_fsync, fd); }
int fdatasync(int fd) { return stalled(SYS_fdatasync, fd); }
