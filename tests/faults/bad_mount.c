// Preloaded into a worker. While the file named by BAD_MOUNT_WHILE exists, opening, listing or reading anything whose
// path contains BAD_MOUNT_AT goes wrong. The file holds a number: that of the error, or 0 for a call that hangs.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

// The number in the file, or -1 if all is well at this path.
static int trouble(const char *path) {
  char number[16] = {0};
  int flag = strstr(path, getenv("BAD_MOUNT_AT")) ? syscall(SYS_openat, AT_FDCWD, getenv("BAD_MOUNT_WHILE"), 0) : -1;
  if (flag < 0) return -1;
  int length = read(flag, number, sizeof number - 1);
  close(flag);
  return length > 0 ? atoi(number) : -1;
}

static int fails(const char *path) {
  int error;
  while ((error = trouble(path)) == 0) usleep(20000);
  if (error > 0) errno = error;
  return error > 0;
}

static const char *path_of(int fd) {
  static __thread char path[4096];
  char link[32];
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  ssize_t length = readlink(link, path, sizeof path - 1);
  path[length < 0 ? 0 : length] = 0;
  return path;
}

int open64(const char *path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  int mode = va_arg(rest, int);
  va_end(rest);
  return fails(path) ? -1 : REAL(open64)(path, flags, mode);
}

DIR *opendir(const char *path) { return fails(path) ? NULL : REAL(opendir)(path); }

ssize_t pread64(int fd, void *into, size_t bytes, off64_t offset) {
  return fails(path_of(fd)) ? -1 : REAL(pread64)(fd, into, bytes, offset);
}

ssize_t pread(int fd, void *into, size_t bytes, off_t offset) { return pread64(fd, into, bytes, offset); }

// Baton uses this only for what is in the page cache, and of a bad mount nothing is.
ssize_t preadv2(int fd, const struct iovec *into, int count, off_t offset, int flags) {
  if (trouble(path_of(fd)) < 0) return REAL(preadv2)(fd, into, count, offset, flags);
  errno = EAGAIN;
  return -1;
}
