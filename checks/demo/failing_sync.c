/* Preloaded into a node. While its folder has a file "hang-syncs", each sync of the log waits, and makes a file "sync-hangs".
 * When "fail-once" appears, one fails and all later ones succeed, as on Linux. Syncs of other files are left alone. */
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_log(int file) {
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/log-");
}

static int sync_unless_told(long call, int file) {
    while (is_log(file)) {
        if (unlink("fail-once") == 0) {
            unlink("hang-syncs");
            errno = EIO;
            return -1;
        }
        if (access("hang-syncs", F_OK) != 0) break;
        close(creat("sync-hangs", 0600));
        usleep(10000);
    }
    return syscall(call, file);
}

int fsync(int file) { return sync_unless_told(SYS_fsync, file); }
int fdatasync(int file) { return sync_unless_told(SYS_fdatasync, file); }
