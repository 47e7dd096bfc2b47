/* Preloaded into a process, this makes chosen system calls fail while the file $FAULT_FLAG exists.
 *
 * $FAULT_CALL is `sync`, `write` or `stat`, and only paths that contain $FAULT_PATH are affected. With $FAULT_ONLY
 * just that one call fails, and with $FAULT_FROM that one and all later ones, counted from 1. A call that is about
 * to fail creates the file $FAULT_STRUCK. With $FAULT_HANGS it then waits until the flag is gone.
 *
 * With $FAULT_STORES, the first write that fails is stored all the same. It fails as a broken disk's would, and so
 * does every later write, sync and truncation of those paths.
 *
 * With $FAULT_CALL `sigaction` nothing fails. The process is sent SIGTERM as soon as it has a handler for that. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

static _Atomic int is_broken;

static int fails(const char *call, const char *path) {
  static _Atomic int count;
  if (is_broken && strcmp(call, "stat") && path && strstr(path, getenv("FAULT_PATH"))) return errno = EIO;
  const char *flag = getenv("FAULT_FLAG"), *only = getenv("FAULT_ONLY"), *from = getenv("FAULT_FROM");
  if (!path || strcmp(call, getenv("FAULT_CALL")) || !strstr(path, getenv("FAULT_PATH")) || access(flag, F_OK)) return 0;
  int number = ++count;
  if ((only && number != atoi(only)) || (from && number < atoi(from))) return 0;
  close(creat(getenv("FAULT_STRUCK"), 0600));
  while (getenv("FAULT_HANGS") && !access(flag, F_OK)) usleep(1000);
  errno = strcmp(call, "write") ? EIO : ENOSPC;
  return 1;
}

static int fails_on(const char *call, int file) {
  char link[64], path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  return readlink(link, path, sizeof path - 1) > 0 && fails(call, path);
}

int fdatasync(int file) { return fails_on("sync", file) ? -1 : REAL(fdatasync)(file); }

int fsync(int file) { return fails_on("sync", file) ? -1 : REAL(fsync)(file); }

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t at) {
  if (!fails_on("write", file)) return REAL(pwrite64)(file, bytes, count, at);
  if (getenv("FAULT_STORES") && !is_broken++) {
    REAL(pwrite64)(file, bytes, count, at);
    errno = EIO;
  }
  return -1;
}

int ftruncate64(int file, off64_t size) { return fails_on("truncate", file) ? -1 : REAL(ftruncate64)(file, size); }

int statx(int folder, const char *path, int flags, unsigned mask, struct statx *found) {
  return fails("stat", path) ? -1 : REAL(statx)(folder, path, flags, mask, found);
}

int sigaction(int signal, const struct sigaction *action, struct sigaction *former) {
  int result = REAL(sigaction)(signal, action, former);
  if (signal == SIGTERM && action && fails("sigaction", "")) raise(SIGTERM);
  return result;
}
