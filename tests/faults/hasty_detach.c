/* Aborts a process that detaches a thread which is free to end at that moment. glibc may then read the thread's stack
 * after it has been unmapped (its bug 19951). That takes a preemption between two instructions, so it is seldom seen. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <stdlib.h>
#include <unistd.h>

int pthread_detach(pthread_t thread) {
    usleep(100000);
    if (pthread_tryjoin_np(thread, NULL) == 0) abort();
    return ((int (*)(pthread_t))dlsym(RTLD_NEXT, "pthread_detach"))(thread);
}
