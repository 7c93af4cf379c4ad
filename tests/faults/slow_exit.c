// A process's other threads go on for a moment after one has called _exit, as when that one loses its processor.
#include <sys/syscall.h>
#include <unistd.h>

void _exit(int code) {
  usleep(300000);
  for (;;) syscall(SYS_exit_group, code);
}
