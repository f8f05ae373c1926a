/*
 * An LD_PRELOAD library that shifts the wall clock of one process, and delays or fails its fsync calls.
 *
 * The parameters are in the memory-mapped file that TIDEMARK_FAULT_FILE names; SyscallFaults.java writes it.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

struct fault {
    int64_t pid;
    int64_t clock_offset_seconds;
    int64_t sync_delay_micros;
    int64_t sync_errno;
};

static const struct fault no_fault;
static const volatile struct fault *shared_fault = &no_fault;

/* Defines `next` as the function that this library overrides. Other libraries' constructors can run before ours. */
#define RESOLVE_NEXT(name)                  \
    static __typeof__(name) *next;          \
    if (next == NULL) {                     \
        next = dlsym(RTLD_NEXT, #name);     \
    }

__attribute__((constructor)) static void map_fault_file(void) {
    const char *path = getenv("TIDEMARK_FAULT_FILE");
    int descriptor = path == NULL ? -1 : open(path, O_RDONLY | O_CLOEXEC);
    void *mapping = mmap(NULL, sizeof(struct fault), PROT_READ, MAP_SHARED, descriptor, 0);
    if (mapping == MAP_FAILED) {
        abort();
    }
    shared_fault = mapping;
    close(descriptor);
}

static const volatile struct fault *get_own_fault(void) {
    return shared_fault->pid != 0 && shared_fault->pid == getpid() ? shared_fault : &no_fault;
}

/* Returns 0 after the configured delay, or -1 with errno set. */
static int apply_sync_fault(void) {
    const volatile struct fault *fault = get_own_fault();
    if (fault->sync_delay_micros > 0) {
        usleep(fault->sync_delay_micros);
    }
    int error_number = fault->sync_errno;
    if (error_number != 0) {
        errno = error_number;
        return -1;
    }
    return 0;
}

int fsync(int descriptor) {
    RESOLVE_NEXT(fsync)
    return apply_sync_fault() == 0 ? next(descriptor) : -1;
}

int fdatasync(int descriptor) {
    RESOLVE_NEXT(fdatasync)
    return apply_sync_fault() == 0 ? next(descriptor) : -1;
}

int msync(void *address, size_t length, int flags) {
    RESOLVE_NEXT(msync)
    return apply_sync_fault() == 0 ? next(address, length, flags) : -1;
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    RESOLVE_NEXT(clock_gettime)
    int result = next(clock, time);
    if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
        time->tv_sec += get_own_fault()->clock_offset_seconds;
    }
    return result;
}

int gettimeofday(struct timeval *restrict time, void *restrict zone) {
    RESOLVE_NEXT(gettimeofday)
    int result = next(time, zone);
    if (result == 0) {
        time->tv_sec += get_own_fault()->clock_offset_seconds;
    }
    return result;
}
