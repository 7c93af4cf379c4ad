// Preloaded into a worker, to make it seem to run on another host: it has the name in FAKE_HOST_NAME, and its time of
// day is FAKE_CLOCK_AHEAD_S seconds fast.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

int gethostname(char *name, size_t length) {
    strncpy(name, getenv("FAKE_HOST_NAME"), length);
    return 0;
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += atoi(getenv("FAKE_CLOCK_AHEAD_S"));
    return result;
}
