// Preloaded into a worker: a file that is removed from its folder of temporary files only gets the ending .removed, until
// that folder is fsynced. Those are the names that may come back when the file system is mounted again after a crash.
#define _GNU_SOURCE
#include <fcntl.h>
#include <glob.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int unlink(const char *path) {
  char kept[4200];
  if (!strstr(path, "/.incoming/")) return unlinkat(AT_FDCWD, path, 0);
  snprintf(kept, sizeof kept, "%s.removed", path);
  return rename(path, kept);
}

int fsync(int fd) {
  char link[64], path[4200] = {0};
  glob_t found;
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, 4096) > 0 && strcmp(strrchr(path, '/'), "/.incoming") == 0 &&
      glob(strcat(path, "/*.removed"), 0, NULL, &found) == 0) {
    for (size_t n = 0; n < found.gl_pathc; n++) unlinkat(AT_FDCWD, found.gl_pathv[n], 0);
    globfree(&found);
  }
  return syscall(SYS_fsync, fd);
}
