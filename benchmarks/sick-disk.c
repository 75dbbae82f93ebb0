// Preloaded into the nodes of `bin/benchmark --scenarios sick`, to make one node's disk sick.
// The disk of process P is sick while the folder $ACCRETE_SICK_DISKS has a file named P.hung-syncs,
// P.hung-reads or P.slow-disk. Reads through a memory mapping are no calls, and are not held up.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <limits.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#define REAL(function) ((__typeof__(function) *) dlsym(RTLD_NEXT, #function))

enum { SLOW_BYTES_PER_MICROSECOND = 2, POLL_MICROSECONDS = 50000 };

static pthread_mutex_t device = PTHREAD_MUTEX_INITIALIZER;

static int has(const char *fault) {
  char flag[PATH_MAX];
  snprintf(flag, sizeof flag, "%s/%d.%s", getenv("ACCRETE_SICK_DISKS"), getpid(), fault);
  return access(flag, F_OK) == 0;
}

static void hang_during(const char *fault) {
  while (has(fault)) usleep(POLL_MICROSECONDS);
}

static void transfer(size_t bytes) {
  if (has("slow-disk")) {
    pthread_mutex_lock(&device);
    if (has("slow-disk")) usleep(bytes / SLOW_BYTES_PER_MICROSECOND);
    pthread_mutex_unlock(&device);
  }
}

int fsync(int file) {
  hang_during("hung-syncs");
  return REAL(fsync)(file);
}

int fdatasync(int file) {
  hang_during("hung-syncs");
  return REAL(fdatasync)(file);
}

ssize_t pread64(int file, void *into, size_t bytes, off64_t position) {
  hang_during("hung-reads");
  transfer(bytes);
  return REAL(pread64)(file, into, bytes, position);
}

ssize_t pwrite64(int file, const void *from, size_t bytes, off64_t position) {
  transfer(bytes);
  return REAL(pwrite64)(file, from, bytes, position);
}
