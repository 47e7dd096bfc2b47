/* The part of file_locks.rs that depends on how SQLite calls the system.
 *
 * `fcntl` is variadic, and Apple's ARM passes such arguments differently. On 32-bit systems the lock commands,
 * `struct flock` and `struct stat` depend on the macros below, which are those of SQLite's own source. */
#define _FILE_OFFSET_BITS 64
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdarg.h>
#include <stdbool.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

/* Apple's kernels had these commands for years before their headers named them. */
#if defined(__APPLE__) && !defined(F_OFD_SETLK)
#define F_OFD_SETLK 90
#define F_OFD_SETLKW 91
#define F_OFD_GETLK 92
#endif

/* A system that has no such locks refuses these, and its descriptors are then not isolated. */
#ifndef F_OFD_SETLK
#define F_OFD_SETLK -1
#define F_OFD_SETLKW -1
#define F_OFD_GETLK -1
#endif

/* The commands take 64-bit offsets, which `struct flock` lacks on 32-bit Android. */
#if defined(__ANDROID__) || defined(__GLIBC__)
typedef struct flock64 wide_lock;
#else
typedef struct flock wide_lock;
#endif

static bool (*is_isolated)(int descriptor);

void circlestore_locks_start(bool (*test)(int descriptor)) { is_isolated = test; }

static int lock_as_description(int descriptor, int command, struct flock *lock) {
  wide_lock wide = {.l_type = lock->l_type, .l_whence = lock->l_whence, .l_start = lock->l_start, .l_len = lock->l_len};
  int outcome = fcntl(descriptor, command, &wide);
  /* SQLite reads nothing else of an answer. */
  lock->l_type = wide.l_type;
  return outcome;
}

int circlestore_locks_is_locked(int descriptor) {
  struct flock whole_file = {.l_type = F_WRLCK, .l_whence = SEEK_SET};
  return lock_as_description(descriptor, F_OFD_GETLK, &whole_file) == -1 ? -1 : whole_file.l_type != F_UNLCK;
}

void circlestore_locks_unlock(int descriptor) {
  struct flock whole_file = {.l_type = F_UNLCK, .l_whence = SEEK_SET};
  lock_as_description(descriptor, F_OFD_SETLK, &whole_file);
}

int circlestore_locks_fcntl(int descriptor, int command, ...) {
  va_list rest;
  va_start(rest, command);
  int outcome;
  if (command == F_GETLK || command == F_SETLK || command == F_SETLKW) {
    struct flock *lock = va_arg(rest, struct flock *);
    int own = command == F_GETLK ? F_OFD_GETLK : command == F_SETLK ? F_OFD_SETLK : F_OFD_SETLKW;
    outcome = is_isolated(descriptor) ? lock_as_description(descriptor, own, lock) : fcntl(descriptor, command, lock);
  } else {
    /* SQLite passes an integer with each of its other commands. */
    outcome = fcntl(descriptor, command, va_arg(rest, int));
  }
  va_end(rest);
  return outcome;
}

int circlestore_locks_fstat(int descriptor, struct stat *status) {
  int outcome = fstat(descriptor, status);
  if (outcome == 0 && is_isolated(descriptor)) status->st_dev = ~descriptor;
  return outcome;
}

/* A mapping keeps its open file description alive, and so its locks. A child of fork must not inherit one. */
void *circlestore_locks_mmap(void *at, size_t length, int protection, int flags, int descriptor, off_t offset) {
  void *mapped = mmap(at, length, protection, flags, descriptor, offset);
#ifdef MADV_DONTFORK
  if (mapped != MAP_FAILED && is_isolated(descriptor)) madvise(mapped, length, MADV_DONTFORK);
#endif
  return mapped;
}
