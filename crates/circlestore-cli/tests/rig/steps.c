/* Preloaded into a process, this kills it just before its step number $KILL_AT_STEP, counted from 1.
 *
 * A step is a call that makes a change durable or visible: a sync, a rename, a deletion, or a write to a socket. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <unistd.h>

#define STEP(name) (step(), (__typeof__(&name))dlsym(RTLD_NEXT, #name))

static void step(void) {
  static _Atomic int count;
  if (++count >= atoi(getenv("KILL_AT_STEP"))) raise(SIGKILL);
}

int fsync(int file) { return STEP(fsync)(file); }

int fdatasync(int file) { return STEP(fdatasync)(file); }

int rename(const char *from, const char *to) { return STEP(rename)(from, to); }

int unlink(const char *path) { return STEP(unlink)(path); }

ssize_t send(int socket, const void *bytes, size_t count, int flags) { return STEP(send)(socket, bytes, count, flags); }

ssize_t writev(int socket, const struct iovec *parts, int count) { return STEP(writev)(socket, parts, count); }
