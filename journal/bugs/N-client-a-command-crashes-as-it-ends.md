# N: A command could crash as it ended

**State:** fixed. **Against:** P71, P73.

**How it showed.** Once in the scene `s3`, on a crowded host, `results --follow` wrote all of its files and then died of a
segmentation fault. The kernel's log put it in `pthread_detach`.

**Cause.** glibc reads a thread's descriptor just after it has marked the thread as detached (its bug 19951). If the thread ends in
between, it frees its own stack, where the descriptor is. Small stacks stay mapped in a cache, which hid this. Now that every
thread has 64 MiB, they are unmapped at once. A client's runtime told its idle threads to end, and then detached them.

**Fix.** No thread is detached while it is free to end. A client's threads for blocking work last as long as the process. Two more
places were found by reading: the threads that write a client's tables are all joined after an error too, and a worker's threads
that open objects ahead are detached at once, and last until their result is taken or dropped.

**Test.** `tests/faults/test_processes.py::test_a_client_detaches_no_thread_as_it_ends`, which preloads a `pthread_detach` that
waits, and aborts if the thread has ended. The two other places have no test of their own.

**Cost.** A thread that has opened an object stays until that is read, and a reader has at most eight. Not measured.
