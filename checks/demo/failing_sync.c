/* Preloaded into a node: its next sync fails, once, after a file named "fail-next-sync" has appeared in its folder. */
#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int file) {
    if (unlink("fail-next-sync") == 0) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_fdatasync, file);
}
