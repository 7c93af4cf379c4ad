// Preloaded into a worker: while the file named by FAIL_FSYNC_WHILE exists, fsync fails for the folder of each run, or, if
// that file is not empty, for every regular file. With FAIL_FSYNC_KILLS, the worker dies before it can act on the error.
#define _GNU_SOURCE
#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int fd) {
  const char *name = getenv("FAIL_FSYNC_WHILE");
  char link[64], path[4096] = {0};
  struct stat flag, file;
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (name && stat(name, &flag) == 0 && fstat(fd, &file) == 0 && readlink(link, path, sizeof path - 1) > 0 &&
      (flag.st_size ? S_ISREG(file.st_mode) : S_ISDIR(file.st_mode) && strchr(path, '@'))) {
    if (getenv("FAIL_FSYNC_KILLS")) raise(SIGKILL);
    errno = EIO;
    return -1;
  }
  return syscall(SYS_fsync, fd);
}
