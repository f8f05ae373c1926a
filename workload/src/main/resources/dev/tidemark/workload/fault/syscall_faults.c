/*
 * An LD_PRELOAD library that shifts the wall clock of a process, delays or fails its fsync calls, or makes its disks appear full.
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
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

#define ALL_PROCESSES (-1)

struct fault {
    int64_t pid;
    int64_t clock_offset_seconds;
    int64_t sync_delay_micros;
    int64_t sync_errno;
    /* If not 0, no file system reports more free space. */
    int64_t max_free_bytes;
    /* If not 0, the error of each write that extends a regular file. */
    int64_t growth_errno;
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
    int64_t pid = shared_fault->pid;
    return pid == ALL_PROCESSES || (pid != 0 && pid == getpid()) ? shared_fault : &no_fault;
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

/* Returns 0, or -1 with errno set. A negative offset stands for the position of the descriptor. The node's output is exempt. */
static int apply_growth_fault(int descriptor, size_t length, off64_t offset) {
    int error_number = get_own_fault()->growth_errno;
    struct stat status;
    if (error_number == 0 || descriptor <= STDERR_FILENO || fstat(descriptor, &status) != 0 || !S_ISREG(status.st_mode)
            || (offset < 0 ? lseek64(descriptor, 0, SEEK_CUR) : offset) + (off64_t) length <= status.st_size) {
        return 0;
    }
    errno = error_number;
    return -1;
}

ssize_t write(int descriptor, const void *buffer, size_t length) {
    RESOLVE_NEXT(write)
    return apply_growth_fault(descriptor, length, -1) == 0 ? next(descriptor, buffer, length) : -1;
}

ssize_t pwrite64(int descriptor, const void *buffer, size_t length, off64_t offset) {
    RESOLVE_NEXT(pwrite64)
    return apply_growth_fault(descriptor, length, offset) == 0 ? next(descriptor, buffer, length, offset) : -1;
}

int statvfs64(const char *restrict path, struct statvfs64 *restrict status) {
    RESOLVE_NEXT(statvfs64)
    int result = next(path, status);
    uint64_t max_free_bytes = get_own_fault()->max_free_bytes;
    if (result == 0 && max_free_bytes != 0 && status->f_bavail * status->f_frsize > max_free_bytes) {
        status->f_bavail = max_free_bytes / status->f_frsize;
    }
    return result;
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
