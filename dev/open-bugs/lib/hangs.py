"""Makes one read of a process hang, as on a failing disk. Needs cc."""

import os
import subprocess

from lib.case import W, wait_for

SHIM = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static void hang(int fd) {
    char part[256] = "", link[32], path[4096] = "";
    int error = errno;
    sprintf(link, "/proc/self/fd/%d", fd);
    if (readlink(W "/hang", part, 255) > 0 && readlink(link, path, 4095) > 0 && strstr(path, part) && !rename(W "/hang", W "/hung"))
        while (readlink(W "/hung", part, 255) > 0) usleep(50000);
    errno = error; }
ssize_t read(int fd, void *b, size_t n) { hang(fd); return syscall(SYS_read, fd, b, n); }
ssize_t pread64(int fd, void *b, size_t n, off64_t o) { hang(fd); return syscall(SYS_pread64, fd, b, n, o); }
"""


def shim() -> list[str]:
    """The command under which a process can be made to hang."""
    if not os.path.exists("hangs.so"):
        subprocess.run(["cc", "-shared", "-fPIC", f'-DW="{W}"', "-xc", "-", "-o", "hangs.so"], input=SHIM, check=True, text=True)
    return ["env", f"LD_PRELOAD={W}/hangs.so"]


def hang_next_read(part_of_path: str) -> None:
    os.symlink(part_of_path, "hang")


def wait_until_hung() -> None:
    wait_for("the hang", lambda: os.path.islink("hung"))


def end_hang() -> None:
    os.remove("hung")
