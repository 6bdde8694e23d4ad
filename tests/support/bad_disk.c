/* Preloaded into a process, it makes the disk under $BAD_DISK_FOLDER bad, as the link $BAD_DISK_STATE says just now.
   The link's target is the percentage of reads that fail, and the milliseconds that each sync takes. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

struct state { int failing_percent, sync_ms; };

static int is_meant(int descriptor) {
    struct stat file;
    unsigned long long inode = strtoull(getenv("BAD_DISK_INODE"), NULL, 10);
    return !inode || (!fstat(descriptor, &file) && file.st_ino == inode);
}

static struct state state_of(int descriptor) {
    struct state state = {0, 0};
    const char *folder = getenv("BAD_DISK_FOLDER");
    char target[32] = "", link[32], path[1024] = "";
    int saved = errno;
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (folder && readlink(getenv("BAD_DISK_STATE"), target, sizeof target - 1) > 0 &&
        readlink(link, path, sizeof path - 1) > 0 && strstr(path, folder) == path && is_meant(descriptor))
        sscanf(target, "%d %d", &state.failing_percent, &state.sync_ms);
    errno = saved;
    return state;
}

#define FAILING(name, parameters, arguments)                                           \
    ssize_t name parameters {                                                          \
        static ssize_t(*next) parameters;                                              \
        if (random() % 100 < state_of(descriptor).failing_percent) return errno = EIO, -1; \
        if (!next) next = dlsym(RTLD_NEXT, #name);                                     \
        return next arguments;                                                         \
    }

#define SLOW(name)                                     \
    int name(int descriptor) {                         \
        static int (*next)(int);                       \
        usleep(1000 * state_of(descriptor).sync_ms);   \
        if (!next) next = dlsym(RTLD_NEXT, #name);     \
        return next(descriptor);                       \
    }

FAILING(read, (int descriptor, void *into, size_t count), (descriptor, into, count))
FAILING(pread, (int descriptor, void *into, size_t count, off_t offset), (descriptor, into, count, offset))
FAILING(pread64, (int descriptor, void *into, size_t count, off64_t offset), (descriptor, into, count, offset))
SLOW(fsync)
SLOW(fdatasync)
