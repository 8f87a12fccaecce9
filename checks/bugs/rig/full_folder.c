/* Preloaded into a node. While its folder has a file "temp-is-full", writes to files under a folder "temp" find no space. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

static int is_full(int file) {
    char link[64], path[4096] = "";
    if (access("temp-is-full", F_OK) != 0) return 0;
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, "/temp/")) return 0;
    errno = ENOSPC;
    return 1;
}

ssize_t write(int file, const void *data, size_t size) { return is_full(file) ? -1 : syscall(SYS_write, file, data, size); }
ssize_t writev(int file, const struct iovec *parts, int count) { return is_full(file) ? -1 : syscall(SYS_writev, file, parts, count); }
ssize_t pwrite64(int file, const void *data, size_t size, off64_t at) { return is_full(file) ? -1 : syscall(SYS_pwrite64, file, data, size, at); }
